# core-23: a cancellation was called final, and the removal then applied

## Found

The second tester of the core, a model, on real processes. The server that had taken the batch restarted. It answered the cancellation with no peers and `is_final`, and the round's `Final` removed the peer.

## Cause

Only the earlier process knew the batch. Its cell's leader kept forwarding that request for 20 s.

## Fix

A process that has started during the present height answers `is_final` false, and sends the leader an empty request, which replaces the earlier one. A backup leader that had the batch too keeps it until its lease ends; the answer says that it may still apply.

## Test

`tests/simulation/test_withdrawn_removals.py`: `test_cancellation_after_a_restart_withdraws_the_batch_of_the_earlier_process`.

## Cost

After a restart, no cancellation is final until the next decision.
