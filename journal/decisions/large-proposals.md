# Large proposals and lost relays

## Problem

With new probes in each round, the labels take 43 to 48 KB. At 1,000 real peers, the proposal left 0.5 to 0.7 s after the last submit, and was chosen after 1.8 to 2.2 s.
The median peer had the labels 0.09 s later, but the p99 came after 3.1 to 4.3 s. A bare server needs 1.53 s for those votes, so the target is 2.3 s.

A trace of 400 real peers showed that the tail is not the thin downlinks, which were the first guess. It is the children of lost relays. `live_fleet` silences 5% of the peers, and so five of 100 relays:

| the relay is lost | what happened | labels after the last submit |
| --- | --- | --- |
| long before | Its standby served 20 children on one uplink, and sent 10 V. | 2.4 s or more for all 20 (calculated) |
| shortly before | No substitute was tried, for fear of just that. Its children fetched the whole labels after the decision. | 2.8 s on a thin link |
| during the transfer | Its children waited 1.5 hedge timeouts after the decision, and then fetched the whole labels. | 3 s or more on a thin link (calculated) |

## Roofline

Calculated. 100 relays of 5 Mbit/s each send ten copies of 48 KB, which takes 0.83 s with headers. Two further levels add 0.17 s, the replies 0.15 s and `Decided` 0.13 s.
With 0.55 s until the proposal, that is **1.85 s**. A thin peer that loses a packet needs 0.2 to 0.5 s more, as it does with the bare server, whose p99 is 0.55 s above its median.

## Design

A lost relay's ten copies should cost ten different uplinks one copy each.

1. **A busy substitute sends only the request**, and marks it as redirected. Each child asks another peer for the chunks: a leaf its delegate, to which it is connected, and an inner node another relay of its parent's level.
   The source sends what it has, and the rest as it arrives. The substitute is the last source, and also sends the chunks when it repeats its request. After a missed quorum, or in an outage, nothing is redirected.
2. **A stalled transfer does the same**, from its first missing chunk. A stall is a hedge timeout and twice the longest interval between its chunks so far, so a slow link is none. Once `Decided` has arrived, one request skips the hedge timeout.
3. **Every level is hedged**, unless the parent's first chunks queue for over half of a hedge timeout.
4. A source keeps the chunks of the last chosen proposal, since it may have started the next height.

A source serves one further child for each four of its own, and only if it is ahead of that child. So a stalled proposer cannot double every relay's load.
Proposals of up to 20 KB take none of these paths, and send no further message.

## Wrong guesses, and what was not built

- The first version waited a hedge timeout after `Decided` too. On shared cores that timeout is about 1 s, and the p99 of a round with a relay lost in mid-transfer stayed at 2.87 s (400 real peers).
- Its sources dropped a request once they had applied the decision. Only a test without waiting clients showed that.
- The simulator showed little of the gain: over six rounds of 1,000 peers, the first version's p99 had a mean of 2.05 s, against 2.12 s.
- A notice from the standby parent would find a lost relay without a hedge timeout. It costs every peer a message, and does nothing for the 20 children of a known substitute.
- The 200 medium servers could each relay one copy. That saves 0.17 s, and adds a hop of 0.08 s (calculated). Small proposals would need a tree of their own.
- Fast peers behind NAT could relay to servers, which would cut a server's copies from ten to under four (calculated). The tree would then depend on peers that no one can dial.

## A refusal is answered

A source without capacity first ignored a request. In `mass_dropout` with 20 real peers, its requester then waited a hedge timeout and that source's transfer delay, and had its labels after 13.9 s, against 5.7 s
for the others. The source now answers with an empty chunk, and the next one is asked at once.

## Result

1,000 real peers on 32 idle cores, seed 21, one traced run each, not in turn. The later build also had the changes of [worst-upload.md](worst-upload.md), which act before the proposal.

| `live_fleet_new_probes`, s from the last submit | before, rounds 2 to 5 | after, rounds 2 to 4 |
| --- | --- | --- |
| proposed | 0.52 to 0.69 | 0.52, 0.50, 1.16 |
| chosen | 1.77 to 2.23 | 1.95, 2.09, 2.65 |
| from then to the p99 at the peers | 1 to 2 | 0.33, 0.27, 0.22 |
| p99 at the clients | 3.8, 3.1, 3.3, 4.3 | 2.3, 2.5, 2.9 |

The tail is gone, and the target of 2.3 s is still missed by about 0.2 s. The proposal takes 1.4 to 1.6 s to be chosen, against 1.15 s calculated; the peers' CPU time in that window is about half of the machine's.
The late close of round 4 was not traced. Round 1 still has a tail, of 1.2 to 1.3 s in both `live_fleet` and this workload. In the former, a tenth of the peers was late, and some got the request only 1.1 s after it left.
That fits a lost relay of the top level and a hedge timeout that the lag of shared cores has raised to 1 s.
