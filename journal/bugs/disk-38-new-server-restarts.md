# disk-38: a plain restart of a new server stopped a small network

## Found

A tester, a model. A server joined and was restarted in the same round, while another one was down.

## Cause

A decision named the incarnations of the acceptors that had answered its poll, but not those of the peers that it registered. So
the new server counted as restarted although its disk was proven current, which raises the majority by one.

## Fix

The decision also names each joining acceptor, by the nonce of its request. That process takes the nonce as its incarnation.

## Test

`tests/simulation/test_moves.py`: `test_new_server_restarts_while_60_percent_run`. The stall repeated on four real servers, and no longer does.
