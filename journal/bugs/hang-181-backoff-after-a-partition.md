# hang-181: a proposer waited 45 s for a competitor that had stopped

## Found

The lead developer, a model, in the run of [hang-180](hang-180-traffic-after-a-partition.md). Round 4, whose proposal a partition interrupts, was final 33 s after the heal;
0.2.0 took 12 s. With 200 simulated peers it took 47 s, against 5 s, and no ballot ran in that time.

## Cause

Since [hang-74](hang-74-proposers-preempt-slow-phases.md), a preempted proposer waits twice as long as its own phase has taken. That phase had spanned the partition. The higher ballot
was from a proposer of the other side, which gave up its role at the heal.

## Fix

That wait applies from the second preemption at a height.

## Cost

In a real duel, each proposer can preempt the others once more. The tests of hang-74 pass with their limits.

## Test

`test_ballot_from_a_healed_partition_is_no_duel` in `tests/simulation/test_duels.py`: 3 s, and 15 to 24 s without the fix.
