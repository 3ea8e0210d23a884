# disk-34: `chmod -R` made the next restart count as a move

## Found

The tester of backups and upgrades, a model. With one server down, four restarts then stopped a network of 10. The fix
of disk-1 had caused it.

## Cause

The stamp has a ctime.

## Fix

A directory with the same inodes is no copy if this host's record has its count of commits.

## Cost

None expected; not measured.

## Test

`tests/runtime/test_witness.py`: `test_chmod_makes_no_copy`.
