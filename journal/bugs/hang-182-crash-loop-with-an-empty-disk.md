# hang-182: a server that kept restarting with an empty disk aborted every attempt

## Found

The tester of the core, a model, on real processes. Of 5 servers, one started with an empty `state/` every 20 s. The phones had voted, and the round waited
for the servers' votes. It was in attempt 13 after 240 s.

## Cause

Among up to 6 acceptors, one wiped peer is enough for an abort that renews it, unless the cells are closing. Each attempt starts the carry-over and the straggler timeout anew,
so they never closed.

## Fix

From the third attempt of a round, that abort waits for a carry-over, and does not happen once the round has enough votes. A cell that the wiped peers block is aborted as before.

Without the wait for the carry-over, two of three simulated runs with 5 servers at 64 kbit/s still had 14 or more aborts.

## Not chosen

Counting the straggler timeout from the first attempt. A running voter would then lose its time to vote by an abort.

## Cost

In such an attempt, a wiped peer becomes `ready` only after the carry-over, or after the round, which may then lack its vote.

## Tests

`tests/simulation/test_crash_loops.py`. One case remains: [hang-183](hang-183-crash-loop-of-a-leader.md).
