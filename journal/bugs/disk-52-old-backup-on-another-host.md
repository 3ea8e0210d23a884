# disk-52: a backup from before the upgrade, restored on other hosts, changes final labels

## Found

The operator tester, a model. All 5 servers were lost after the upgrade, and each got a `state/` of 0.2.0 in its exported share. Round 2 became final again.

## Cause

Every witness was on the lost hosts, and 0.2.0 writes none into a share or a backup.

## Fix

None is possible. A network of 0.2.0 that was moved and then upgraded has the same files on every host, and must go on with no step.
Counting every earlier database as a copy would not help when all servers are restored, and would stop the upgrade of a network with one dead server.
The upgrade steps replace the earlier backups.

## Test

`tests/runtime/test_witness.py`: `test_backup_of_an_earlier_release_is_a_restore_on_another_host`, expected to fail.

## Second fix

"None is possible" was wrong: the files have the same bytes, but not the same birth time. A database without a stamp counts as wiped if its file is younger
than its last decision, which a network that has decided anything since its move does not show ([the marker](../decisions/commit-marker.md)). The test above
passes. `test_backup_counts_as_wiped_and_a_recovery_keeps_its_rounds` restores the stored network of each format.
