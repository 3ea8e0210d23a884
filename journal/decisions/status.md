# A status that is true in an idle network

## Problem

With half of the peers gone for 110 s, the others reported `ready`, "the proposer has reported no votes
yet" and "reachable: unknown". The failure detector costs nothing while no one waits, so it also knew
nothing. Only the proposer had counts, and only after a vote; its last report outlived it.

## Options

| option | why not, or why |
| --- | --- |
| A status request wakes the cell leaders, as a vote does | They ping every voter every 2 s. A Prometheus scrape would keep the whole fleet awake. |
| A status request starts a broadcast, cached at each node | Current within a round trip, but one more message per peer and interval for as long as anyone watches, and waiting learners always do. The first request would have to wait. |
| Each peer pings a random sample | An estimate, and blind to outbound-only peers, which are most of the fleet. |
| Heartbeats that carry the set of reachable peers | Names the missing peers, but the top nodes of 40,000 peers would receive six bitmaps of 5 KB every 10 s. |
| **Heartbeats that carry one count** | No new message: they replace the gossip ping and an outbound-only peer's ping of its parent. Chosen. |

The first four were rejected on paper and not built. The names of the missing peers come from the proposer on
request (`AttendanceRequest`), so only a peer with an open dashboard pays for them.

## Details that mattered

- A child without a report counts as the last decision lists it, for 25 s. The first design passed "unknown"
  up instead; under steady churn some substitute is always new, so the root would never know.
- Reports of an owner and its substitutes are not added, since a new substitute assumes the whole subtree.
- A count goes up within 2 s of a change, and down with the regular replies, or at once if it crosses the quorum.
- A warning for a missing quorum fired at every start of a network. Only a ready peer logs it now.
- The warnings of healthy phones were gossip pings to random peers that cannot be dialled.

## Measurements

30 real peers, 18 of them outbound-only, idle, on a shared machine; one run. With 15 paused, all others reported
`no_quorum` and the exact count after 44 s, and no longer 0.6 s after they resumed. With 15 killed, it took 0.5 s.

`simulate-fleet --peers 300 --workload live_fleet --rounds 4 --cpu-scale 0`, rounds 3 and 4 (simulated):

| | p99 to labels, median | mean upload | worst upload |
| --- | --- | --- | --- |
| before | 5.40 s | 2.12 V | 26.5 V |
| with heartbeats | 5.48 s | 2.13 V | 26.9 V |

## An idle phone

Its wake-ups were the path monitor (once a second), and the ticks of the watch that pinged its parent. A heartbeat
now watches only after a missing reply, and the monitor runs only for 10 s after any other frame. The cost is that
a lost local address goes unnoticed until the next heartbeat, as a new public address always did. The disk writes
came with log lines, on the same few phones.

`benchmarks/idle_phone.py`: 16 phones and 4 servers for 600 s, one run each on a shared machine; median (maximum).

| | wake-ups | disk bytes | CPU ms | TCP payload bytes |
| --- | --- | --- | --- | --- |
| 0.1.0 | 1,280 (1,303) | 0 (110,592) | 715 (750) | 6,480 (7,155) |
| now | 114 (118) | 0 (0) | 100 (110) | 3,480 (3,480) |

A phone may also delete old labels (`retained_label_rounds`). The digest in each decision keeps promise 1 for
whatever it fetches again. It is off by default because the servers can then be lost without losing labels.
