# ops-161: dozens of aborts in one round overload the servers of a large fleet (open)

## Found

The tester of sleeping fleets, a model, on real processes. With 5 servers and 40,000 registered phones, 100 more enrolled one at a time before the round's first vote.
In attempt 55, a visit took 16 to 40 s and a server up to 1.1 GB. After the same joins in 4 batches, they took 2 to 4 s and about 110 MB. No vote failed.

## Cause

By reading, not profiled: `VoteMigration`, `EvidenceReporter` and `VoteSearch` search each aborted attempt for each absent voter, and `CarryConfirmations`
rebuilds the layouts of all aborted attempts in each new one.

## Why it is open

No fix was tried: it breaks no promise, and that search is what keeps acknowledged votes. Attempts without a vote could be skipped, but an `Abort`
does not prove that its attempt admitted none. Caching the layouts would remove only a part of the cost.

## Test

`tests/simulation/test_repeated_aborts.py` is expected to fail. It shows the rebuilt layouts, not the searches.
