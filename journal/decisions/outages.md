# Finding an outage once

## Problem

A killed process resets its connections, so every peer finds out in a round trip. A peer that loses its signal costs 6 s, at each peer that waits for it, and those waits
follow each other. With 30% lost, `mass_dropout` at 1,000 simulated peers took 9.0, 11.9 and 7.0 s if they were killed, and 17.2, 22.3 and 10.1 s if they were silent.
Hedges do not help: they are off for large votes, and their budget treats much silence as an overload ([hedges](hedges.md)).

## Options

| option | verdict |
| --- | --- |
| Hedges without the budget | It has collapsed before. Not tried again. |
| A shorter ping timeout | A thin link queues 2 s, and the timeout decides whether a cell closes without a voter. |
| TCP's retransmission count | It tells a busy process from a lost link, but not a queue from one, and misses a paused process. Not built. |
| Short timeouts once reports list a fifth of the peers | That would also apply after kills, where it gains nothing, and CPU time is shortest. Not built. |
| **Short timeouts once some peer has seen many of its servers fall silent, while the others answer promptly** | Chosen. |

The evidence travels as the remaining seconds in each ping and pong, so it reaches just the peers that wait or are waited for. It is rounded down at each hop, and nothing
renews it, so false suspicions cannot sustain it. Each server is tried once: one that is heard afterwards has the normal timeout again.

An overload makes answers late, but they keep arriving, so the short timeout is at least twice the slowest recent answer. Thin servers are left out, since a fifth of the
reference fleet queues a 3 s upload at the same instant.

The new state `MISSING` exists so that no cell closes earlier: a group whose outage lasts 3 s keeps its votes.

## Gain

Simulated p99 of rounds 1 to 3 at 300 peers, in seconds, with only this change between the columns:

| silent | before | after |
| --- | --- | --- |
| seed 1 | 16.0, 18.5, 5.9 | 13.2, 13.3, 7.1 |
| seed 2 | 16.8, 22.0, 6.0 | 13.8, 21.2, 6.1 |

No running server became `MISSING` in either run. In one run of 250 real peers, on a machine with a load of 80 to 160 on 32 cores, no peer found an outage before a fault.
Nor did any in a run of 400 with kills, which a load of 135 slowed to twice its time. Both runs had the share of a fifth, and 1,000 real peers are unchecked.

## What was wrong at first

- **The attempt after an abort** had no outage: with small cells no peer watches 8 servers, and each waited again for peers that the decision listed as absent. That was
  [hang-133](../bugs/hang-133-slow-round-of-a-bare-quorum.md). Such peers now get the short timeout, but only if they are a fifth of the fleet: in `live_fleet`, most absent peers are back, and a slow handshake must not cost them a role.
- **A notice of 1 s circulated for ever.** A pong passes it on at the instant of its arrival, so rounding down took nothing off. The test had let time pass between the two. Each hop now subtracts a tick first.
- **Peers took their own outages for the fleet's,** in most rounds of simulated `live_fleet` at 400 peers, which then had up to 180 false `MISSING` states a round. The first cost check had missed that. A peer that
  has just been cut off has answers from before the cut, so they now count only from the median ping of the silent ones. A peer that has just returned gets its connections back one by one, so it finds no outage for 20 s.
  Two of those runs, repeated, have no outage and no `MISSING` state.
- **A fifth was too much for a loss of a quarter.** A new leader saw 16 silent servers of 125, and the other 12 only 2 s later: it had skipped them as recently heard, and then waited a whole ping interval. That
  interval now counts from their last message, and the share is 15%.
- **Absent peers started new outages,** whenever repair looked for them. They no longer count.
- **A test of redirections failed,** since the leader found a partition 3 s earlier. It sent one request less during it, and every second request moves fragments. The count now restarts when holders return.
- **The decision after an outage listed dead peers as reachable.** A leader watched only its holders and its missing voters, so a voter that fell silent after its admission
  could become a leader or a delegate. On 300 real peers, round 3 then took 12.9 s. During an outage a leader now watches all its voters. It also shares its view after the close,
  since each substitute otherwise finds the silent sources of its slices alone. Simulated seconds until the decision is chosen, rounds 1 to 3 on a later commit: seed 2 went from
  11.6, 19.1, 5.7 to 11.2, 17.6, 8.5, and seed 3 from 12.8, 18.3, 8.3 to 12.8, 17.9, 5.7. In the slow round 3 that remains, one voter uploaded to a dead delegate first.

## What remains

- The first finding takes 3 s, of which 2 s are the ping interval. Taking unanswered receipt requests as pings would save about 0.5 s (calculated), and would test for an outage
  in every batch of every round, under the highest load. A ping to all holders 0.5 s after the close would save 1.4 s in round 1, at the same risk. Neither was built.
- Each silent peer that is first needed later still costs 1 s: a dead leader, then its cell's holders, then a substitute.
- A thin voter whose delegate is lost uploads its 94 KB again, which takes 3.2 s. The simulator also charges the whole first upload to a silent peer, which TCP would not send.
- `mass_dropout` misses its targets of 8, 12 and 5 s. At 300 simulated peers (seed 1), it now takes 8.8, 11.2 and 5.7 s if the peers are killed, and 12.3, 12.8 and 5.7 s if they are silent. Seed 2, which loses its first
  three proposers, takes about 11, 18 and 9 s if silent. Round 3 has no fault: 3.2 s are the upload of 94 KB at 256 kbit/s, 1.1 s the admission, and 1.3 s the labels. In round 1 the restores take 2.7 s, of which
  half is a tail behind the queues of 1 Mbit/s holders.
- At 1,000 real peers on 32 idle cores, killed peers cost 15.1, 19.5 and 7.6 s on `34f7dc04`, against 16.2, 18.4 and 8.8 s on `df05d123` (one traced run each), and 13, 26 and 8 s in the release. The rounds use 175, 224 and
  103 s of CPU time, which is 3 to 7 s of all cores, and the restores take 4 to 5 s. Kills start no outage, so the next gain there is the CPU time of the burst and of the restores. Silent peers were not timed at that size.
