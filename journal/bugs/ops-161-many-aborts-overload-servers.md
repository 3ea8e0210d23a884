# ops-161: dozens of aborts in one round overload the servers of a large fleet

## Found

The tester of sleeping fleets, a model, on real processes. With 5 servers and 40,000 registered phones, 100 more enrolled one at a time before the round's first vote.
In attempt 55, a visit took 16 to 40 s and a server up to 1.1 GB. After the same joins in 4 batches, they took 2 to 4 s and about 110 MB. No vote failed.

## Cause

`VoteSearch` evaluates every aborted attempt for each absent voter, at each reply and tick. In a profile, that dominates the two searching holders.
Two further causes are fixed: hang-200 and hang-201. One run of the tester's script with and one without those fixes, on a loaded machine:

| | attempt | six visits | memory of a server |
| --- | --- | --- | --- |
| before | 59 | 15 to 34 s | 470 to 1,153 MB |
| after | 68 | 2 to 16 s | 112 to 215 MB |

The searching holders still use up to a core each. One answered no status request within 5 s for the last 80 s of the run.

## Why it is open

No fix of the search was tried: it is what keeps acknowledged votes. Attempts without a vote could be skipped, but an `Abort`
does not prove that its attempt admitted none, and omitting them from `EvidenceReply` changes a message.

## Test

`test_search_does_not_grow_with_attempts_that_have_no_vote` in `tests/simulation/test_many_aborts.py` is expected to fail.

## Closed by the [ledger](../decisions/ledger.md)

A join aborts nothing, and an inventory has no entry for a height without votes. The test passes. The run with 40,000 phones was not repeated.
