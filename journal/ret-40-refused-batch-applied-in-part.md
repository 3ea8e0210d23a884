# ret-40: a refused batch was applied in part

## Found

The tester of server maintenance, a model. A signed device that had not joined was removed by a refused batch.

## Cause

`plan_removals` applied every requested removal of an unregistered index.

## Fix

It applies only those of batches that it has not refused.

## Test

`tests/simulation/test_removals.py`: `test_refused_batch_does_not_remove_a_device_that_has_not_joined`.
