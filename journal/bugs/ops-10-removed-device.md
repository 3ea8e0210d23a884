# ops-10: a removed device showed as `catching_up`

## Found

The operator tester, a model. `start` waited for 600 s and blamed the quorum.

## Cause

Both commands read removals from a ready peer of the same directory, and ignored the peer's own `cause`.

## Fix

They use the cause. `start` also fails at once for a duplicate key or index, fails if every selected peer is removed,
and quotes a peer's reason at its timeout.

## Cost

None expected; not measured.

## Test

`tests/cli/test_command_effects.py`: `test_removed_device_is_recognized_without_another_peer`.
