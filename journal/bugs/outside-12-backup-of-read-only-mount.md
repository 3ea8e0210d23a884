# outside-12: a stopped peer on a read-only mount could not be backed up

## Found

The tester of outside assumptions, a model. The message blamed the output directory.

## Cause

Even a read-only connection creates the `-wal` and `-shm` files of a database that has none.

## Fix

Without a `-shm` file no process has the database open, so the backup copies the main file and any WAL as files. If their inodes,
sizes or ctimes have changed by the end, or a `-shm` file has appeared, it starts again with a read transaction. An error names
both directories and the failing file.

## Cost

None.

## Test

`tests/runtime/test_backup.py`: `test_backup_of_a_stopped_peer_creates_no_file_in_its_directory` and
`test_backup_is_whole_if_the_stopped_peer_starts_during_the_copy`.

## Attempts and wrong guesses

`immutable=1` on a read-only mount was the proposed fix. It ignores the WAL of a snapshot, and the peer can start on a writable
mount of the same volume.
