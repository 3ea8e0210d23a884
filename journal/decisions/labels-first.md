# Labels before the next height

## Problem

In a trace of `live_fleet` on 1,000 real peers and 32 cores (21367db, rounds 3 to 5), the median peer had `Decided` 0.12 to 0.13 s after the proposal was
chosen, but the p99 of the labels came 1.5 to 2.1 s after it. A peer applied the decision and built the next attempt before it answered its
client. That step also started repair, storage confirmations and folds, so the peers that were still waiting competed with all the others for the cores.

CPU time of one peer in that trace, as medians of the three rounds, in ms:

| stage | leaf | relay |
| --- | --- | --- |
| receiving and forwarding chunks | 0.5 to 0.9 | 3.2 to 4.0 |
| decoding and checking the proposal | 1.5 to 1.8 | 2.6 to 4.0 |
| commit | 1.4 to 1.6 | 1.4 to 2.2 |
| replies and timers, until `Decided` | 0.9 to 1.4 | 14 to 17 |
| `Decided` to the labels | 6.8 to 7.8 | 17 to 18 |
| the response | 0.6 to 0.7 | 0.5 to 0.6 |

[An earlier estimate](after-the-stalls.md) gave deferring 75 ms at most, from a profile of 80 peers. It missed that the step's messages make work for others.

## Options

| option | result |
| --- | --- |
| Answer first, and take the step in the next iteration of the loop | Enough on a device of its own. On shared cores the same work still precedes other peers' answers. Not built. |
| Append the decision at once, and build the `Attempt` lazily | Every component would have to tolerate a height without an attempt. Not built. |
| Let each client request trigger the step inside `Peer.requests` | A status read by a checker would then change the peer, and leave effects that no driver collects. Not built. |
| **Stay at the old height, and serve only the labels** | A peer that has not learned of a decision is a state that the protocol already handles. |

The step is postponed only if the client is waiting for these labels, and the round is final by this decision alone: it needs no confirmations, changes no
membership or key, and the peer is no gateway. Any other client request completes it first, so no client sees the round as open after it has seen its labels.
So does any message that needs the next height, and otherwise the warm-up delay of 1 s. Pings, pongs and further copies of `Decided` do not: each would
have spread the step through the fleet at once.

With 300 real peers on a loaded machine, `Decided` to the labels then took a median of 0.7 ms of CPU time on a leaf, and 1.8 to 2.3 ms on a relay.

**A mistake.** A clean stop during that second did not store the decision. No result was lost, since the peer learned it again, but an existing test
that damages the labels of a stopped peer found no row. A stop now completes the step.
