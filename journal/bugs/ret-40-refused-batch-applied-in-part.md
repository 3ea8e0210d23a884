# ret-40: a refused batch was applied in part

## Found

The tester of server maintenance, a model. A signed device that had not joined was removed by a refused batch.

## Cause

`plan_removals` applied every requested removal of an unregistered index. The same mistake lost data: requests were merged by
index, so a refused `--confirm-loss` batch confirmed the loss of a server that an earlier batch had made leaving.

## Fix

Each batch keeps its own removals up to the proposer (`ChangeRequest.removal_counts`), which uses only those of batches that it does
not refuse. Filtering the merged removals by the peers of those batches failed: the earlier batch names the same server.

`test_refused_removal_does_not_hold_up_that_of_an_unregistered_peer` required the partial result of one batch, which had caused a
first fix to be undone. It now submits two batches.

## Test

`tests/simulation/test_removals.py`: `test_refused_batch_does_not_remove_a_device_that_has_not_joined` and
`test_refused_batch_does_not_confirm_the_loss_of_a_leaving_server`.
