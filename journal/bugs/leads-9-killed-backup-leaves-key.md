# leads-9: a killed backup left the key and the votes in a hidden directory

## Found

The tester of suspected losses, a model. `.monday.*.partial` outlasted a backup to `tuesday`.

## Cause

A command removed only the abandoned staging directories of its own output name.

## Fix

Each command that stages something removes every unlocked staging directory beside it, unless that has begun to move its entries
out.

## Cost

None.

## Test

`tests/runtime/test_backup.py::test_backup_removes_what_a_killed_one_has_left_under_another_name`.
