# disk-32: `state/`, restored on replacement hosts, changed final labels

## Found

The tester of backups and upgrades, a model. Each server got its files from the exported share, and its `state/` from
a backup.

## Cause

The only witness was on the lost disk, so the directory looked moved.

## Fix

A move brings `commits` along. A copied `state/` whose `commits` is missing or behind counts as restored.

## Cost

A directory that is moved straight after a power loss can count as restored, since `commits` is not synced.

## Test

`tests/runtime/test_witness.py`: `test_state_without_its_witness_file_is_a_restore`.
