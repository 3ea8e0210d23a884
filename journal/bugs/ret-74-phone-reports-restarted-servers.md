# ret-74: after a rolling restart, outbound-only phones kept `first_missing_round` set

## Found

The tester of the disks, a model, on the fix of ret-72. After 7 servers had restarted in turn, the phones reported the open round until the next decision.

## Cause

Every peer reported the servers that it suspected, but only a server pings them, which ends a suspicion.

## Fix

Only servers report silent servers.

## Test

`tests/simulation/test_silent_servers.py`: `test_closed_connections_to_running_servers_leave_no_round_missing`.
