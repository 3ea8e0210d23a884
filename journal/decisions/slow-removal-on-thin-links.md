# ret-100: repair paused for round trips, so removals missed the simulator's limit

## Found

Searches of new simulator seeds (502224, 1103191, 1204923). With 128 kbit/s and round trips of a second, a server copied a round
of a few hundred bytes every 10 s. Removals and disk replacements missed their limits of 150 and 300 s.

## Cause

Repair paused three times as long as a transfer took. Those 2 s were round trips, in which the link was idle. Larger transfers were meant to
make up for that, but they grow only while they last under a second, and none exceeds one round.

## Fix

The pause follows the time that the fragments and their rebuilds would need at 32 kbit/s, if that is shorter. A transfer of 16 KB
pauses as before, so repair takes no more of a busy link.

Not built: subtracting a measured round trip, which includes the queue that the pause should drain. The first attempt missed the last transfer
of each round, which ends on another path; seed 1204923 passed nevertheless.

## Test

`tests/simulation/test_repair_pacing.py`. The three seeds pass with unchanged limits.
