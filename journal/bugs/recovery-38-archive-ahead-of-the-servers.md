# recovery-38: a label archive that was ahead of the servers was not compared

## Found

The tester of the recovery fixes, a model, from reading. The test below then showed it against mock gateways: a phone without its state file went on with restored servers, and kept the replaced rounds in its archive.

## Cause

The phone compares only its archive's newest round, and skipped that while the servers had not reached it.

## Fix

A server that lacks that round is `stale`, as it is for a phone that has its state.

## Test

`tests/clients/test_replaced_rounds.py`: `test_label_archive_that_is_ahead_of_the_servers_stops_a_new_state`.

## Cost

Such a phone stops at once, and not when the servers reach that round. If it ships the recovery's list, it needs another list, or its `state/` moved away.
