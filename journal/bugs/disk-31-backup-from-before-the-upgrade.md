# disk-31: a backup from before the upgrade changed final labels

## Found

The tester of backups and upgrades, a model. All servers' directories were put back at their paths, and round 2 became
final again with other labels.

## Cause

The host records proved the restore, but a database of an earlier format then counted only as a copy. That was meant
to spare someone who unpacks the same stored network twice, which is a restore too.

## Fix

It counts as restored.

## Cost

Such a network needs `cluster recover`.

## Test

`tests/runtime/test_witness.py`: `test_backup_of_an_earlier_release_is_a_restore[.]`.
