# disk-53: a peer that root had started once lost its witnesses

## Found

A tester of the operator's tools, a model, started a share as root, gave it to the user of the systemd unit, and later restored it to the same path.
Round 2 became final again with other labels.

## Cause

The records in `/var/tmp` and `/dev/shm` stayed root's, and their names had no user. The peer could neither open nor replace them.

## Fix

The name ends with the user's id. Root uses the records of the directory's owner, so that a start by hand keeps them current.

## Cost

After an upgrade from format 4, the host has no record until the next commit. A change of the owner had that effect too, until
[disk-54](disk-54-restore-changes-the-owner.md).

## Test

`tests/runtime/test_witness.py`: `test_records_survive_starts_as_root_and_as_the_owner`.
