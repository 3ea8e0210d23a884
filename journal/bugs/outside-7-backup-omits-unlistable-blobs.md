# outside-7: a backup succeeded without the blobs that it could not list

## Found

The tester of outside assumptions, a model. With `EIO` on a directory of blobs, the command exited with 0 and had copied none.

## Cause

`os.walk` ignores the errors of a listing, and `Path.exists` hides some.

## Fix

The backup lists with `os.scandir`, and takes only `ENOENT` for absence.
It also verifies the checksum of each blob, since a damaged one passed as well.

## Cost

It reads the copied blobs once more.

## Test

`tests/runtime/test_backup.py::test_backup_fails_if_it_cannot_list_a_directory` and `test_backup_fails_if_a_blob_is_damaged`.
