# A gateway's worker processes

## Problem

A server could use one core. TLS and HTTP ran in a thread under the peer's interpreter lock, and each vote was decoded and encoded again in the protocol's loop.
Each vote and each confirmation also had its own frame to every server. A phone's round cost seven servers about 32 ms, where one copy of a vote needs 1 ms.

## Who accepts a connection

| option | verdict |
| --- | --- |
| `SO_REUSEPORT` | It cannot serve the port that a gateway shares with its peer, only Linux balances it, and each worker would see a part of an address's connections. |
| The peer passes each connection to the worker that its address selects | The limits need no coordination, but a proxy or a carrier's NAT then gets one core. |
| **The peer accepts, applies the limits, and passes the descriptor to the next worker** | One path for both kinds of port, and exact limits. |

Requests return to the peer as bytes, so `routes.py` stays the only implementation, and the simulator runs it. Partial uploads and a phone's rate limit therefore need no routing.

## What workers compute

A *job* is an effect of the protocol, like a write: a pure function, and a callback that gets its result or learns that it was lost. The simulator ends jobs after a random delay.
Codecs are large, so each goes to a worker once.

| work | cost in a tight loop | where it runs |
| --- | --- | --- |
| TLS, HTTP | 1.6 ms for a connection with two requests | worker |
| Decoding, digest, slices and parity | 1.5 ms | job |
| Verifying a phone's signature | 0.08 ms | peer: the round trip to a worker costs as much |
| Signing a receipt | 0.03 ms | peer: every gateway waits for it, so it must not queue behind one server's handshakes |

Transcoding in the frontend, before the peer has seen the request, would save a copy, but anybody without a key could then order that work.

## How many

One for each core would give `cluster start` 15 gateways × 32 processes. So there is one, and another whenever their own CPU time exceeds half a core each.
On an oversubscribed machine they never get that much, and more of them would not help.
