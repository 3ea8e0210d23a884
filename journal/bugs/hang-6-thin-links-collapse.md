# hang-6: thin links collapse with no fault

**Found by** the review of the project's history, by a model.

**Symptom.** 8 peers with uplinks of 128 kbit/s took 385 s and 5 MB each for one round, and reported `no_quorum`.

**Cause,** from a trace of every frame and suspicion on real processes. Seven fragments of 23 KB share one uplink, so each takes 11 s, and
pings wait behind them. An incomplete frame was a sign of life only at each 64 KB. The first false suspicions came after 4.4 s. From 11 s on,
dispersers sent fragments again, because the receipts waited in the same queues; from 23 s on, holders restored slices that were in transit.
In 70 s each peer wrote 615 KB of fragments in place of 164. The report that 5 peers with a short queue stay pending showed the same
collapse, plus redials of connections that the queue's losses had put into TCP's backoff. Its idle links were not reproduced.

**Fix.** No fixed timeout changes. The transport measures how long a transfer that still advances has lasted (`transfer_monitor.py`). Twice
that time, at most 30 s and decaying, is added to that peer's timeouts (`transfer_delays.py`): suspicion, hedge, repeated dispersal, restore,
heartbeat report and label fetch. Bytes of an incomplete frame are a sign of life; TCP acknowledgements are not, since a paused process sends
them too. While the own uplink is congested, a connection without progress gets the same allowance, and is not dialled again.

Single runs on real processes at 128 kbit/s; seconds, and KB sent by each peer:

| peers; queue | before | first version | final |
| --- | --- | --- | --- |
| 8; 2 s | not final in 70; 823 | 46; 341 | 50 |
| 5; 0.2 s | not final in 70; 926 | 48; 422 | 43; 362 |
| 20; 2 s | not run | 89; 451 | 56; 379 |
| 5 and 7 outbound-only; 2 s | not run | 153; 788, with `no_quorum` | 98; 462 |

The first version sampled each second, which was too late for the 1 s timeout of a backup leader. It also let dials time out in the queue,
let heartbeat reports expire, and ignored that a delegate sends its votes in turn.

A second cause showed when 18 running phones uploaded to 5 servers at 128 kbit/s after an abort: still no final round in 900 s. A delegate
wrote messages of 844 KB, since its pacing counted only 14.6 KB of each, and its receipts waited behind them for minutes. A peer that is
registered below 512 kbit/s now sends large fragments singly, and paces every byte. That run then took 398 s.

**Not built.** A send window over all connections would keep the queues short, but dead peers would hold its space.

**Cost.** A peer that fails silently during or after a slow transfer is suspected up to 30 s later. The transport wakes twice a second
while a large frame is in transit. With a queue of 0.2 s, about one connection a round still times out.

**Test.** `tests/simulation/test_thin_links.py`, `tests/runtime/test_transfer_monitor.py`. Two cases still failed, and one is expected to fail after [the next fix](hang-6-queue-for-other-peers.md): a simulated uplink
has one unbounded queue, so a delegate's pong waits 40 s behind data for *other* peers. The first network passes on real processes (last row).
In the second, fast voters measure no delay, suspect their thin delegates, and upload again; the round still finishes.
