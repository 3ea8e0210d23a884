# mass-3: a returned outbound-only voter was known only to its lost leaders

## Found

The tester of mass dropouts, a model. The voter had missed one round. Its leaders fell silent in the next, which was final 2.4 s after the other votes.

## Cause

A leader did not await a voter that the last decision lists as absent, because such a voter pings its leaders when it returns. A fourth leader, or one that has restarted since, never got that ping.

## Fix

Only one of the first three leaders whose process is older than the height relies on the ping. Any other awaits the voter as it does a listed one. It also ignores connections from before the attempt, which prove nothing about the present.

## Cost

Such a leader waits up to 16 s for voters that are really absent, and until the straggler timeout if all three leaders fell silent at once.

## Test

`tests/simulation/test_closing.py::test_fourth_leader_waits_for_a_voter_that_has_returned`. It needs 30 servers: with 20, the old code passed it too.
