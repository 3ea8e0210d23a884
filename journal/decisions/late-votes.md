# The last votes of a round

## Problem

In `live_fleet`, 30 of 1,000 peers vote at the last moment, and the round waits for the slowest of them. A trace of real processes had the
cells close 0.8 to 1.1 s after that. The last upload was nearly always a whole vote of 16 to 22 KB on a thin link, although thin voters were
meant to send a difference: about a fifth of the voters find no base at their delegate, because one of the two has restarted or was
absent in the last round. With six thin last voters, that is three rounds of four.

## Roofline

Calculated, from the last submit until the leader has committed the closing entry. A server is fast (5 Mbit/s, 10 ms) or medium (1 Mbit/s, 30 ms), and an admission needs both kinds.

| step | thin voter | medium | fast |
| --- | --- | --- | --- |
| upload of 1.6 KB, with the announcement | 0.14 s | 0.055 | 0.025 |
| for comparison: the old difference of 4.6 KB; 16 KB of slices | 0.24; 0.62 | 0.08; 0.18 | 0.03; 0.07 with slow start |
| fragments: 70 KB from two delegates, and one hop | 0.12, with the second upload | 0.10 | 0.10 |
| receipt, entry, reply: three hops, two fsyncs, 106 frames | 0.15 | 0.15 | 0.15 |
| total | 0.41 | 0.31 | 0.28 |

A path loses 1% of its packets. A lost last packet costs a round trip and 200 ms, which is 0.37 s for a thin voter.

## The upload's size

Bytes for the votes of `keyboard` (300 peers, seed 3; the mean and the largest of 38 votes).

| form | round 3 | round 4 | round 6 |
| --- | --- | --- | --- |
| 26 slices | 15,662; 23,077 | 16,436; 23,347 | 17,156; 25,008 |
| one slice | 8,458; 14,123 | 9,065; 14,694 | 9,762; 15,518 |
| the old difference: a bitmap in probe order, and DEFLATE | 5,653; 10,653 | 4,576; 8,093 | 3,335; 4,833 |
| **a revision**: runs in the order of (previous vote, label) | 1,838; 3,701 | 1,514; 2,911 | 1,151; 1,973 |
| the same in the order of (label, previous vote) | 1,840 | 1,520 | 1,154 |
| with a symbol for "changed to the label" | 1,762 | 1,464 | 1,101 |
| against the vote of two rounds ago | 3,786 | 2,968 | 2,106 |

The order is the whole gain: probes of one context change together, and the two known values identify a context well. The symbol was not worth another stream.
With new probes in each round, a vote takes 1.8 KB as slices and 1.5 KB in any other form, so no base is sent ahead once one has failed to predict a vote.

## Design

1. **Every voter with a delegate uploads a revision**, or one slice if there is no base.
2. **The leader notifies the last fifth of its voters**, once the voting has lasted 4 s. Each sends its previous vote to two fast delegates, unless they have it.
   Sending it at every warm-up would need no notice, but would delay a burst, and cost every voter a second base.
3. **Both delegates get the revision, and share the fragments** by their rates. Each first sends the other its fragment. One that has not received that
   after about a round trip sends the rest too. So a lost packet, a silent delegate and a busy one all cost about 0.15 s, and need no probe.
4. **The leader hedges once** if the last votes' receipts stall for a hedge timeout. It asks for the missing fragments on other holders, or on the same ones if a whole share is missing.
5. **Trailers** follow the announcement, the uploads and the slices of a late vote.

| rejected | why |
| --- | --- |
| A second delegate that only waits | Two of the 30 last votes meet at one delegate in 98% of the rounds (calculated), and the later one waits for a whole dispersal. |
| The partner's fragment last, as a sign that a share is complete | It would also cover a delegate that fails in mid-share, but delays every takeover by the share's duration. |
| Proposing the entry at the announcement, and accepting it once the fragment is there | It saves two hops. But an adopted entry could then name a vote that no one can rebuild, and abort the attempt. |
| A lower `TCP_RTO_MIN_US` in place of trailers | It needs Linux 6.15, and a dispersal queues for longer than such a timeout. Not tried. |
| `SlotFree` with the notice, for a voter that has restarted | It saves that voter a round trip, but widens the time in which a forgotten vector can be admitted. |

## Each change by itself

Simulated: `live_fleet` with 333 peers, which form one cell like each of the three at 1,000 peers. Seeds 1 to 4, rounds 3 to 8, no CPU time. Each row includes those above it.

| | cell closes: median; 85%; worst of 24, s | `Upload`, KB a peer |
| --- | --- | --- |
| before | 0.97; 1.30; 1.62 | 11.0 |
| revisions | 0.76; 1.22; 1.29 | 2.5 |
| notices, bases in advance, shares and trailers | 0.53; 0.59; 2.90 | 2.3 |

The round of 2.9 s waited for the leader's stall timeout, and led to the hedge. The first version probed the standby before the upload, as other voters do. Frames are
sent by peer in the order of their first message, so the second copy then left first. A test found that.

## On real processes

`live_fleet` at 1,000 peers on 32 idle cores, seed 21, rounds 2 to 5, one traced run each. The later build has revisions, notices, shares and trailers, but not yet the hedge.
It also has other changes to the tally and the relays, so only the stages up to the close are this entry's.

| s after the last submit | before | after |
| --- | --- | --- |
| 90% of the last uploads have arrived | 0.18 to 0.43 | 0.16 to 0.22 |
| the last cell has closed | 0.90 to 1.41 | 0.59 to 0.64 |

What remains above the roofline is two commits of 25 to 55 ms on busy holders, and lost fragments in a cell whose silent holders have used up the spare twelfth.
A voter that has restarted in the round also waits one round trip for `SlotFree`.
