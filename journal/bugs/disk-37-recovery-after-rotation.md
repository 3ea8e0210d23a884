# disk-37: a recovery after a key rotation removed nobody

## Found

The tester of the disks, a model. `cluster recover --lost` exited with 0, and the lost peers stayed registered.

## Cause

A decision with key orders omitted the removals. It could restore the quorum, so the second order was refused, which the command took for success.

## Fix

A recovery's removals are verified with the keys after its own key orders, so one decision has both. If another decision restores the
quorum first, the command exits with 1 and says how to finish.

## Test

`tests/operations/test_restores.py`: `test_recovery_removes_the_lost_peers_together_with_a_rotation` and
`test_recovery_fails_if_the_quorum_returns_without_the_removals`.
