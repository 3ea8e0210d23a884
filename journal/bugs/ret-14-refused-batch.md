# ret-14: a refused batch cancelled an accepted removal

## Found

The operator tester, a model. After a mistaken batch, the removal that `submit` had accepted before it never took
effect.

## Cause

The peer merged all batches into one verdict, and withdrew them all after a refusal.

## Fix

Batches keep their identity up to the proposer, which judges them oldest first and answers each. A new batch withdraws
only refused ones. `submit` succeeds only once the chain has the batch.

## Cost

`submit` waits for a decision: 6 s in a round without votes, and over 60 s in one that is below its quorum. Its default
timeout is 180 s.

## Test

`tests/simulation/test_removals.py`: `test_refused_batch_cancels_no_other`.
