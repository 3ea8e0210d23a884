# disk-7: copying `damaged-N/` back had no effect

## Found

The operator tester, a model, damaged the header row on 3 of 5 peers, and followed the manual.

## Cause

The copied files had the same damage, so the peers repaired them again. The manual's procedure had been tested only with files whose damage the test had undone.

## Fix

The manual now has `cluster recover` (disk-9) instead. The repaired databases already have every intact row.

A repair that was killed could also leave a database and its WAL in two `damaged-N/`. It now fills one directory, and renames that.

## Cost

The step needs the operator key.

## Test

`test_network_that_has_lost_most_disks_continues_from_the_last_one[damaged]` and `test_interrupted_repair_keeps_a_database_and_its_wal_together`.

## Reproduction

The script followed the manual's old procedure, which still has no effect. It now runs `cluster recover`, and also requires a
new round and the same labels of round 1.
