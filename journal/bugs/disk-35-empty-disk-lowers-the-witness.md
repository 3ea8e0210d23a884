# disk-35: a start on an empty disk hid a later restore

## Found

The tester of backups and upgrades, a model. The servers started once without `state/`, and then got a backup from
before the upgrade. Final labels changed.

## Cause

The first start wrote height 0 to the witnesses, so the backup looked like the work of a downgraded release.

## Fix

The height of a witness never falls.

## Cost

None expected; not measured.

## Test

`tests/runtime/test_witness.py`: `test_start_on_an_empty_disk_does_not_hide_a_later_restore`.
