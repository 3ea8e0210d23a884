# hang-70: with two cut links, every round was aborted once

## Found

The tester of servers, a model. The fix of ret-31 had caused it: rounds took 28 s in place of 3 s.

## Cause

Each `Final` omitted the servers that the leader missed. The next poll found them, and the backoff started anew in each round.

## Fix

The backoff counts the aborts for those servers since a `Final` last listed them all as reachable, within 64 decisions.

Cost: a server that fails again before such a `Final` waits 30 s for its share, and then twice as long each time.

## Test

`tests/simulation/test_outages.py`: `test_servers_that_a_leader_misses_cause_no_abort_in_each_round`.
