# ret-16: a batch that included the submitting peer was half applied

## Found

The operator and membership testers, models. The first decision removed the submitter, and its server stayed for ever.

## Cause

That of [ret-4](ret-4-paused-submitter.md).

## Fix

The decision that removes the submitter records the rest of its batch.

## Cost

None beyond that of ret-4.

## Test

`tests/simulation/test_removals.py`: `test_batch_that_includes_its_submitter_is_applied_whole`.
