# operator-16: a command that had timed out could not be repeated

## Found

The tester of the operator's tools, a model, on real processes. After a restart of the servers, each repetition of `cluster upgrade` or `gateway publish --remove` failed, and an unrelated order then applied the first one.

## Cause

The second order was built on the ledger's unrecorded first one, after which it changed nothing or was invalid.

## Fix

`order_settings` submits the ledger's last settings order again if that is unrecorded and has the same changes. `--remove` accepts a server that any earlier list had.

## Test

`tests/operations/test_recovery_lists.py`: `test_repeated_settings_command_submits_the_unrecorded_order`, `test_removal_from_the_list_can_be_repeated`.

## Cost

A repeated `--remove` publishes one more list.
