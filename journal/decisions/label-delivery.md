# Sending the labels down the tree

## Problem

A message trace of a round with incompressible labels (94 KB) at 100 peers showed 3.1 s from the
proposal to the decision, of a round of 10 s. A relay with a 5 Mbit/s uplink needs 0.9 s for 6
children, and each level started only when the previous one had ended.

## Options

| option | result |
| --- | --- |
| Each reducer broadcasts its own range | 48 to 144 messages to every peer, and 8.0 KB in place of 4.7 KB for keyboard labels, since small pieces compress worse. Not built. |
| A smaller fan-out | Less time per level, more levels and hops for small labels. Not built. |
| **Chunks of 8 KB, forwarded as they arrive** | 1.1 s from proposal to decision (`random_votes`, 72 KB, 100 peers, one run). Labels under 8 KB are one message, as before. |

The runtime put all messages for one destination into one frame, which would have made the first
chunk wait for the last. `encode_frames` starts a new frame at each chunk.

Relays passed on partial replies after 0.3 s, so a subtree with one thin leaf delayed the quorum by
that much at each level. The delay is now 0.08 s; speed.md has its gain.

With the fastest 30% lost, the relays have 1 Mbit/s and need 4.5 s for 6 children. That remains.

## Later changes

Simulated p99 of `keyboard` at 1,000 peers, round 3, each by itself against 1.71 s:

| change | seconds | taken |
| --- | --- | --- |
| chunks of 4 KB | 1.64 | yes |
| partial replies after 0.02 s | 1.68 | 0.04 s, since each is a message |
| fan-out 10, or 4 | 1.75, 1.79 | no |
| no gather level | 1.69 | no: the proposer would have 147 inputs |

After a loss of 30%, hashed substitutes gave one peer four relay nodes (2.2 MB). A first choice among
the peers that relay nothing, and then rotations of the relays, give it two: the p99 with
incompressible labels went from 11.6 to 9.1 s (simulated).
