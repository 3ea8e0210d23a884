# ret-3: the handover ignored a new server that was down

## Found

The membership tester, a model. The old server was removed once two of three new ones had their shares. A third of the
tallies were lost.

## Cause

Only reachable servers counted as unfinished.

## Fix

The evidence must come from the servers among which the layout has divided the shares. If too many of them are silent,
the proposer ends the attempt, so that the next layout moves their shares to the others.
The servers that confirm must also be most of those that remain, or one survivor of an outage would get the only copy.

## Cost

One more abort if a server fails during a handover while no rounds finish.

## Test

`tests/simulation/test_removals.py`: `test_share_of_a_new_server_that_is_down_is_not_left_behind` and
`test_removal_waits_while_most_remaining_servers_are_down`.
