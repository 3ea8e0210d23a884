# disk-55: a restore went unnoticed if only `state/` was writable

## Found

The tester of the operator's tools, a model. Three servers ran in read-only peer directories. Rebuilt elsewhere from backups of
`state/`, all became `ready`, and a final round got other labels.

## Cause

The rule of [disk-32](disk-32-state-restored-on-a-new-host.md) applied only if `commits` was writable both before and after the copy.
After `EROFS` or `EACCES`, a copied `state/` counted as moved. Also, only the inode of `commits` revealed a restore that skips the
unchanged stamp, as rsync does, in a container that keeps no host record.

## Fix

A copied `state/` is a restore unless `commits` is writable before and after the copy, and has its count. The stamp also has the database's inode.

Failed: trusting a read-only `commits`, so that a move to a read-only directory stayed a move. That file keeps the count of a backup
from just before it became read-only. A second model tester restored such a backup, and a final round got other labels.
`test_witness_file_that_has_become_read_only_proves_no_move` shows that.

## Cost

Without a writable `commits`, a moved directory has the same files as a restored one. It counts as wiped, so such servers move in turn.
The same holds for a database that such a peer has repaired, and after `chmod` or `chown` of `state/` without a host record.
A restore that keeps every inode and the stamp, where no record survives, looks like that of a volume (disk-1).

## Test

`tests/runtime/test_witness.py`: `test_restore_is_detected_without_a_writable_witness_file` and
`test_restore_that_skips_the_stamp_is_detected_without_any_record`. The tester's script passes on real servers; `EACCES` ran only in the test.
