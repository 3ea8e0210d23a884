# operator-24: a backup copied a damaged blob

## Found

The second tester of the operator's tools, a model. After a restore of that backup, the tally was lost.

## Cause

Only the database was verified.

## Fix

The backup verifies each copied blob, and names a damaged one. It was found and fixed in parallel, with
[outside-7](outside-7-backup-omits-unlistable-blobs.md).

## Cost

One more read of the blobs.

## Test

`tests/runtime/test_backup.py::test_backup_fails_if_a_blob_is_damaged`.
