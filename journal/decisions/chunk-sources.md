# Large labels after a mass failure

## Problem

With 30% of the peers lost, a decision needs 600 of the 700 survivors, so every lost relay delays it. Traces of `1a01f7e3`, with labels of 94 KB, from the proposal's start to the p99 of the labels at the peers:

| real peers | s | busiest sender, V | cause |
| --- | ---: | ---: | --- |
| 1,000, no fault in the round (two rounds) | 1.8, 1.9 | 6 | |
| 1,000, 30% silent (four rounds) | 2.4 to about 3.4 | 10 to 23 | Substitutes sent the chunks for two or three nodes. An outage disabled the [redirection](large-proposals.md), and several lost relays had the same spare. |
| 250, 30% killed, on a loaded machine | 2.4 | 11 | The redirected children chose their sources independently, and some of those were lost too. |
| the same, with the proposer | 5.3 | 10 | Its successor had 1 Mbit/s, and sent six copies. |

The request itself was never the problem: it reached 99% of the survivors within 0.3 to 0.7 s. In all but one of these rounds, it named over 90% of the lost peers.

## Floor

Calculated. A thin downlink needs 0.79 s, and 40 thin peers are part of the quorum. Their first chunk arrives after 0.27 s, a reply takes 0.15 s and `Decided` as long: **1.36 s**.
The uplinks are no limit if they are used evenly: the 210 fast survivors need 0.53 s for 700 copies.

## Design

**The tree carries the request and the replies as before, and a plan carries the chunks** (`placement/chunk_sources.py`). It is a function of the layout, the proposer and the request's suspicions, so it needs no message.

1. It finds the highest rate at which the surviving servers can send 1.15 copies for each receiver. That is four copies for a fast peer, and one for a proposer of 1 Mbit/s.
2. A node gets the chunks with its request, from its parent or that one's substitute, while these have capacity. Thin leaves come first.
3. Any other node is redirected, and fetches from the fastest server with capacity that is nearest to the root. All these handshakes run at the same time, and pass a NAT.

The plan applies if a relay is suspected, or if the proposer would be the busiest sender by half. A source that turns out to be silent costs a hedge timeout, as before.

## Each change by itself

Simulated, without CPU time: votes of 200 probes and a padded proposal. The peers fail once all votes are acknowledged. Figures are means, in seconds from the proposal's start to the p99 of the labels.

| change | case | before | after |
| --- | --- | ---: | ---: |
| **The plan** | 1,000 peers, 30% killed; two seeds | 2.61 | 1.64 |
| | 250 peers, 30% killed; three seeds | 2.31 | 1.34 |
| | 30% silent | 1.96 | 1.42 |
| | 30% silent, with the proposer | 5.78 | 1.53 |
| | 60% behind NAT, 25% killed | 4.14 | 2.51 |
| | 95% behind NAT, 20% killed; the uplinks are the limit | 8.60 | 8.16 |
| | 500 peers, 60% behind NAT, 4% killed, 48 KB, 0.5% loss; four seeds | 1.40 | 1.31 |
| Thin leaves reserve their parents' capacity | 1,000 peers, 30% killed | 1.64 | 1.44 |
| A relay whose connection stalls is probed again | 250 peers, 30% silent from 0.44 s after the proposal's start | 6.01 | 3.48 |
| | from 0.84 s after it | 5.96 | 4.29 |
| In an outage, an outbound-only peer connects to its parent's substitute | 400 peers, 60% behind NAT, 25% silent, 58 KB; four seeds | 2.32 | 1.61 |
| The first proposal after a heal has no fallbacks | 250 peers, halves cut off for 20 s from the last acknowledgement; eight seeds | 2.51 | 1.65 |

The fallbacks gave each subtree with a peer that had not reconnected yet to further servers. Without them, the busiest sender of those eight runs has 9 V in place of 24 V.
The plan lowers the busiest sender from 10 V to 4 V. On 250 real peers and a loaded machine, the round of 5.3 s took 1.7 s with it (one run each, the same seed).

Two changes were counted, not timed:

- **A relay's poll names its own accepted proposal**, so its children do not return theirs, and a partial reply repeats none. `select_log` already adopts nothing while it lacks the newest log.
  In two simulated partitions during a proposal, the replies carried 62 and 20 copies in place of 219 and 123; one relay sent 5 in place of 13.
- [An early answer no longer refutes a later report](../bugs/labels-1-stale-reply-refutes-a-loss.md).

## Failures and wrong guesses

- **A new plan for a loss during the transfer.** The proposer repeated its Accept with the new suspicions, and the peers kept their chunks. After a kill that gained at most 0.2 s of 2.9, since the request waits
  behind the chunks that the proposer has already queued. After a silent loss it gained 0.7 s at one time of the fault, and lost 0.2 s at another. A trial with paced senders took 5 to 17 s, for a cause that was not traced. It was removed.
- **The stalled transfers were blamed** for the 6 s of such a silent loss. A rule that a peer stays with a source that answers pings saved about a quarter of the requests for chunks, and no time. The chunks had arrived, and the *replies* went to lost relays.
- **A plan for every large proposal** gains 0.19 s in the simulator (1.42 to 1.23 s), for 380 more connections. Real peers on a loaded machine did not confirm it: one pair of runs favoured it, and the other did not. It is not enabled.
- **The first version gave a planned source a hedge timeout for its first chunk.** On slow links each peer then had up to four sources, which an existing test showed. It now pings the source, and waits if that answers.
- **Withholding the cells' stale suspicions after a heal** gained 0.06 s in the mean of eight seeds, and would cost the plan if a loss followed a return. It was not kept.
- **The takeover was expected on the critical path.** After a silent loss, the successor has its quorum of promises at 1.4 to 1.9 s, and the tally at 2.5 to 3.3 s (simulated, six seeds). It cost seconds only by its uplink.

## Not built

- **Stripes over several trees** would use the medium uplinks, but the thin downlinks are already the limit.
- **Spreading finished ranges of the labels early.** Each range needs a slice of all eight cells, so 94% of them wait for a restore (calculated).
- **A poll that warms the plan's connections.** Thin leaves need none, and the others have 0.3 s of slack.

## What stands in the way

- **A loss during the 1.3 s of the transfer** still takes 2.8 to 4.3 s, and 6.8 s if it is silent and includes the proposer (simulated). No closed cell then waits for a holder, so the outage is found only after a ping interval.
  The next proposal also starts from its first chunk.
- **A partition during the transfer** makes its fallback servers send the chunks again: 26 to 37 V at the worst peer, and 3 to 7 s from the heal to the labels (simulated, before the last change above). After a missed quorum there is no plan, since links may be partial.
- **CPU time.** The phase took 33 s of it for 700 real peers, half for receiving the chunks packet by packet. That was before the runtime read whole records.
- Each relay and each redirected peer computes the plan in a loop over all nodes, which takes 2.3 ms with 1,000 peers and 150 ms with 40,000. So fleets of over 5,000 acceptors have no plan. One for each subtree would bound that.
