# disk-2: a power loss hid damage to the WAL

## Found

storage-faults.md admitted it. A model tester set the counter back as a power loss can, flipped one bit of the WAL, and got other final labels.

## Cause

`peer.sqlite-commits` was not synced, so it could be as far behind as the damaged WAL.

## Fix

It is opened with `O_DSYNC`, and written before the peer acts on the commit.

## Cost

A second sync in each commit. The table has the median wall time of 1,000 commits of a 500-byte row, in ms, alternately on a shared machine
with a load of 15 to 20 on 32 cores. Its virtual disk syncs quickly; on a slow disk, expect twice the time.

| version | runs |
| --- | --- |
| before | 1.33, 1.27, 1.30 |
| with the second sync | 1.99, 2.22, 1.77 |
| before, in a second series | 1.17, 1.50, 1.48, 1.30, 1.57 |
| with the witnesses of disk-1 too | 2.45, 2.18, 2.29, 2.32, 1.91 |

CPU time rose from 0.76–1.09 to 1.08–1.43 ms a commit. An earlier series, while the machine's load was rising, ranged from 0.9 to 5.7 ms
and showed no order.

## Test

`test_commit_counter_is_written_synchronously` in `tests/runtime/test_mixed_files.py`. No test cuts the power.
