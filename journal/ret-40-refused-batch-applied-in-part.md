# ret-40: a refused batch was applied in part

## Found

The tester of server maintenance, a model. A signed device that had not joined was removed by a refused batch.

## Cause

`plan_removals` applied every requested removal of an unregistered index.

## Fix

None yet. Applying only those of batches that are not refused passed the tester's script, but was undone: it contradicts
`test_refused_removal_does_not_hold_up_that_of_an_unregistered_peer`, which needs a checked replacement with two batches first.

## Test

`tests/simulation/test_removals.py`: `test_refused_batch_does_not_remove_a_device_that_has_not_joined`, expected to fail.
