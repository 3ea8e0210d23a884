# The load generator for sleeping phones

`benchmarks.voter_fleet` measures real servers under up to 1,000,000 phones.
