# hang-614: a backup preempts a small proposal on a slow link, again and again

The simulator found it: seed 676 on `8b3787e9`, with two servers, where each chunk blocks its connection for 2 s. One checkpoint took 84 s and nine proposals.

The backup's pre-vote got the answer `PROPOSING`, but that waited behind the proposal's 4 chunks. `estimate_rival_delay` was blamed first, and revoking a grant at a late answer was tried; the seed still failed.
The backup had *suspected* the proposer between two chunks: a peer that is addressed as a leader gives its predecessors only 1 s.

**Fix.** A candidate that receives a proposal directly from its proposer starts no ballot until 4 s after the last chunk, unless that peer refuses connections. The seed then passes.
**Cost.** If such a proposer falls silent during its proposal, that candidate takes over up to 4 s later.
**Test.** `test_backup_does_not_preempt_a_small_proposal_whose_chunks_are_slow` in `tests/simulation/test_duels.py`.
