# hang-220: a late route to a removed server ended a peer

Superseded by [the ledger](../decisions/ledger.md).

## Found

A model, by reading. A developer, also a model, showed it in the simulator with injected route messages; it was not shown on real processes.
A holder is removed with `--confirm-loss` while a search for a route to it runs. The `RouteReply` arrives after that decision and before
the carry-over. The rebuild of a vote then raises `KeyError` in `Tunnels._build_frame`.

## Cause

A decision clears the tunnels, but not the searches. So the reply created a tunnel to a server whose key is no longer in the registry.
Frames, requests and probes already check the registry. An ordinary removal did not show it, since it waits for the carry-over.

## Fix

`RouteDiscovery.handle_reply` ignores a reply about a server that is not registered.

## Test

`test_late_route_to_a_removed_server_is_ignored` in `tests/simulation/test_tunnels.py`. Three of its four cases fail without the fix.
