# disk-54: a restore that changed the directory's owner went unnoticed

## Found

A tester of the operator's tools, a model. Three servers ran as root in directories of another user. After `cp -r` had restored them
to the same path, round 2 became final again with other labels. The fix of disk-53 had caused it.

## Cause

The directory's owner selected the records in `/var/tmp` and `/dev/shm`, and the restore changed that owner. A start under
another user missed them in the same way.

## Fix

A peer reads the records of all users at start, and the highest count decides. Any local user can create such a name, so a
record counts only with an HMAC of its name under the peer's key.

Rejected: also reading root's record, or that of the user who wrote the backup. Each misses some sequence of two owners.

## Cost

Local users can read a peer's count of commits. Each start of an acceptor lists both directories.

## Test

`tests/runtime/test_witness.py`: `test_restore_is_detected_under_another_owner`, and the test after it.
