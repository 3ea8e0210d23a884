# disk-11: after a downgrade from a backup, the next upgrade stopped the network

## Found

The leads tester, a model, copied the backup of 0.1.0 over an upgraded `state/`, ran 0.1.0, and upgraded again. Every peer counted as wiped.

## Cause

0.1.0 leaves `peer.sqlite-commits` as it is, and its header has no count, which looked like lost commits.

## Fix

The counter also records the highest decided height. It is ignored for a database of format 1 that has decided a later one, since the missing
commits concern no open height. Ignoring it for every such database would hide damage to the first WAL after an upgrade. A counter of formats 2
and 3 has no height, and is ignored if the WAL is empty.

## Cost

If the earlier release decides nothing beyond the upgraded one, the next upgrade is a restore, and needs `cluster recover`.

## Test

`test_format_1_continues_after_a_downgrade_from_a_backup`.
