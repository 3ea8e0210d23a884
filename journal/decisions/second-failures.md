# The tail of a live round: second failures and slow replacements

Figures are simulated (`simulate-fleet --workload live_fleet --peers 1000 --cpu-scale 0`), unless they say "real".

## Problem

With one standby for each role (hedges.md), a real live round took 3.2 s in the median, and 8 to 11 s in one round of
six. The guess was CPU time. A real trace refuted it: a hop cost 10 ms, and the machine was 25% busy. The simulator
at 1,000 peers had the same tail. Earlier work had used 300 peers, which have one cell and no MERGE stage.

A round has about 250 peers on its critical path: 30 late voters' delegates, 78 counters, 26 mergers, 110 relays, 3
leaders. With 5 to 8% of them lost, *two* losses in one role happen in most rounds.

## Causes, each from a trace

The cost is that of the traced round. Each change has a directed test in `test_hedges.py` or `test_layout.py` that fails
without it, except where the table says otherwise.

| cause | cost, s | change |
| --- | --- | --- |
| The leader and its standby were both lost, and the third could not reach outbound-only voters. | 19 | Voters stay connected to the first three candidates that the leader's view has as present. |
| A relay and its standby were lost. Their children waited for a heartbeat. | 2 to 10 (real) | Delegates and leaders also pass on the decision. |
| A restarted voter's poll waited for the previous poll's timeouts. | 3.5, and 6 for its readiness | A poll for freshness needs only a quorum. |
| A voter's delegate and its standby were both silent, or the first connection was stale. | 4 | The standby is probed before the upload, and a vote may be hedged twice. |
| A peer that had been cut off dispersed over connections that the holders had dropped. | 2 to 4 | Fragments are sent again if their connection fails within a hedge timeout. |
| A restarted leader took over from its standby, and waiting voters noticed only at their next ping. | 4, for acknowledgements | The standby sends a view when it steps down. |
| A lost merger was probed only once its output was requested. | 0.8 | Counters and relays probe their successors while the cell closes. No directed test. |
| The hedge budget counted peers that were long suspected. | up to 4 | It counts only overdue ones. No directed test. |
| An absent proposer or relay was replaced by a peer with a fifth of its rate. | 0.8 | The fan-out leaves 10% of fast spares. |
| A slow peer counted a slice, as a standby or a replacement. | 0.4 | Counters stand by for each other, and a fast standby counts beside a slow counter. |
| A relay sent all chunks to one child before the next. | 0.05 to 0.1 | Each child gets a chunk in turn. No directed test. |
| A leader that had replaced an absent one was still the delegate of 7 voters. | 7 V | Its voters move to the least loaded delegates. |

## Steps

Rounds 3 to 6 of seeds 1 and 2, and from the third row also 3. Other changes landed between the rows, and each changes
who has which role, so single rounds do not compare.

| after | rounds | median p99, s | mean | worst | worst upload, V |
| --- | --- | --- | --- | --- | --- |
| hedges.md | 6 | 3.40 | 3.98 | 7.39 | 22.8 |
| the second failures, and the polls | 6 | 2.83 | 2.81 | 3.40 | 21.6 |
| early probes, chunks in turn, stale connections | 12 | 2.62 | 2.81 | 3.95 | 23.2 |
| fast spares, and moved voters | 10 | 2.54 | 2.57 | 3.24 | 17.4 |
| all, on the unused seeds 4 to 6 | 12 | 2.41 | 2.41 | 2.68 | 20.8 |

## What failed

- **Probing the standby delegate after choosing the first.** The driver sends by destination, so the probe waited behind
  the upload, and a healthy standby was overdue. That step had a median of 3.98 s.
- **Probing every inner relay for every proposal.** On slow links the probe waited behind another node's chunks, and the
  labels were sent twice: 144 chunks for 63. Below the top level, only a proposal of up to 20 KB is hedged.

## Not built

| option | why not |
| --- | --- |
| Giving a new delegate the thin voter's previous vote in advance. 28% of their uploads have no base, and take 0.7 s for 0.3. | It shows one more peer a vote. |
| Counting before the `Close` commits | 0.09 s, and a wrong guess must be recalled from every merger. |
| Sending only the new part of a cell's log in phase 1 | The large case, 5 V for a restarted leader, has another ballot, and so no common prefix. |
| Slower delegates for early votes | The worst delegate falls from 13 to about 11.5 V (calculated), and acknowledgements take 0.7 s more. |

## The floor of the bytes

With 60% outbound-only, any 30% of the peers can be nearly all holders, so the code rate is 1/4. A vote of 17.5 KB then costs
72 KB of fragments, 17.5 KB of standby copies and 19 KB of headers. The 35 fast holders of a cell disperse 7.5 votes
each: 8.7 V before any relaying, counting or failure, and 12 to 15 V for the unluckiest of 105.

The leader moves about 11 V of small packets. In five of six traced rounds the worst upload was a delegate's, and in the sixth
that of a delegate that had become a leader. So no design for the leader's traffic, not even a free one, would reach 10 V,
and the two candidates of hedges.md stay unbuilt.

The mean has a floor of about 1.25 V at that rate. The rest of 1.9 V is standby copies (0.2), repair (0.1), pings, polls
and handshakes (0.2), and retransmissions (0.1).

## What remains

- A thin last voter whose delegate falls silent must upload again: the cell closes after 1.9 s, or 2.6 s if that happens
  during the upload. Those are the slowest rounds.
- A leader that is lost in mid-round delays the acknowledgements of that moment to 4 or 5 s.
- A voter that falls silent before it has voted costs up to 6 s. The cell may not close without it any sooner.
- If a slice's counter and standby are both lost near the close, a third holder fetches the slice: 4 s in one real round.
