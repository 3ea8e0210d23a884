# Standbys and hedges in place of timeouts

Figures are from `tallynet simulate-fleet --cpu-scale 0`, and so simulated, unless they say "real".
latency-measurements.md has the runs on real processes.

## Problem

In `live_fleet`, 8% of the peers restart or lose their signal in each round. Each lost delegate, task
executor or relay cost a 6 s timeout, and the timeouts followed each other: 10 s against 2.8 s without
faults (real). The cell leader moved 24 V without any fault. The simulator reproduced both: 9.3 to 14.4 s,
2.5 to 2.8 V mean and 33 to 38 V worst at 1,000 peers.

## Roofline

Calculated for a last voter with a thin link (256 kbit/s, 75 ms), whose vote has 12 KB.

| step | seconds |
| --- | --- |
| upload | 0.46 |
| dispersal by a fast delegate, fsync, receipt | 0.25 |
| the entry with `Close`, and its commit | 0.20 |
| COUNT, MERGE, GATHER | 0.25 |
| proposal down, acceptances up, decision down | 0.55 |
| total | 1.7 |

`live_fleet_control` takes 1.70 s, so only a protocol with fewer steps can be faster. A server needs the first
step and a third of the last.

The mean upload cannot fall below about 1.05 V at code rate 1/4: 0.74 V of fragments, and 0.31 V of uploads,
tallies and labels. The 12% of the peers that are both fast and dialable disperse most fragments, at least 6 V
each. Spreading those over medium links would meet the target of 10 V, and slow the dispersal fivefold.

## Design

1. **Probe whom the round waits for.** A peer that is silent for three median round trips and 0.2 s is *overdue*,
   and its work moves to a standby. Only a suspicion closes a cell without a voter, so no vote is lost to a hedge.
2. **Repair during the voting.** The leader sends a `CellView` to those whom an absence concerns. A slice has a second
   holder, and both fetch what they lack before the close.
3. **Two paths for the decision.** `Decided` also comes from a standby parent, from which the proposal can be fetched.
4. **A budget.** At most 3 watched peers and an eighth of the rest may be silent; beyond that nothing is overdue.
   Votes over 48 KB get no second copies.

## The gain of each part

Each row removes one part from `c612bf5`. `live_fleet`, 300 peers, seeds 21 and 22, rounds 2 to 9: 16 rounds a row.
One slow round moves a mean by 0.3 s, so differences under 1 s are noise.

| variant | median p99, s | mean p99, s | rounds over 4 s | mean upload, V | worst upload, V |
| --- | --- | --- | --- | --- | --- |
| all parts | 2.1 | 3.1 | 4 | 1.76 | 15.4 |
| no slice standbys, nor other second copies | 6.5 | 5.7 | 9 | 1.54 | 13.0 |
| no standby parent | 3.3 | 4.9 | 8 | 1.72 | 13.5 |
| no `CellView` | 2.7 | 4.3 | 5 | 1.72 | 13.8 |
| no probes | 2.9 | 3.8 | 7 | 1.73 | 13.8 |
| admitted voters keep asking the leader | 2.0 | 2.5 | 2 | 1.90 | 37.0 |
| the proposer waits for admissions, not announcements | 2.1 | 2.4 | 1 | 1.76 | 14.5 |

The second copies are the largest gain, and cost the 0.2 V by which the mean would otherwise nearly meet its
target. Time ranks above bytes. Draining should save one commit and a round trip to the proposer, 0.2 s, which
this sample cannot show.

Two of the four slow rounds of the first row were traced, and had one cause. The new leader's view reached a voter that had heard the old
leader in the last 2 s, so its detector ignored the report, and waited 6 s. The voter now probes that leader. The
new leader also sends its view at once, and a standby pings its predecessor even if it has just heard it.
The early view alone gained nothing in 21 rounds, and made the case of `test_hedges.py` slower: 3.5 s before, 4.5 to 8.3 s with
it, and 3.0 s with the probe too. The case is rare: over 56 rounds of 7 new seeds, the mean p99 is 2.0 s with and without
these three changes.

## The leader's traffic

| option | result |
| --- | --- |
| Holders push receipts; every voter gets progress and repeats its request | 18.9 V at 300 peers without faults |
| **The leader asks for receipts once per batch, in the frame of the last entry. Admitted voters are silent.** | 11.5 V, and 1.96 → 1.75 s. The worst peer is now a delegate. |
| Voters collect receipts, and hand in a certificate (as in Narwhal) | Not built. Calculated: 0.16 V more on average, and an fsync for each vote on each holder. The cell log, which remains, is the larger part. |
| A tree within the cell | Not built. It adds two hops to each commit, and inner nodes that fail. |

## What failed

- **Hedges for every vote.** With incompressible votes and 30% lost, pulls and hedged restores filled the links,
  which made more peers overdue. `mass_dropout` round 2 took 39 s and 100 V (real). The budget of silent peers did
  not prevent it, since each peer watches few others. Hence the limit by vote size.
- **Connecting to every standby in advance.** Standbys change with the absent peers, so 36% of the connections
  were new in each round. Only the standbys of the leader, the delegate and the parent are connected.
- **Probing the leader after the close.** Its replies waited behind the labels, and the standby took over for nothing.
- **Silent voters, without exception.** A backup leader lives on repeated requests. Its admissions now say so.
- **Second copies in a burst.** When a whole cell votes at once, the links are the limit and a loss is unlikely.
- **A rebalance at 5% drift.** `live_fleet` then started a new placement in most rounds, and lost its connections and upload bases.

## Peers that reach only some others

With 12 of 40 peers reaching a fifth of the rest, one of them reported a vote as lost in every attempt, for ever.
A failed rebuild now proves a loss only if 60% of the holders answered; otherwise the peer refuses, and the
requester asks the next holder. Likewise, a parent serves a relay node itself if that node's owner missed most of its children.
In 8 seeds, the round is final within 30 s of the close, without an abort.

## Outbound-only voters

A leader cannot dial them, so a new leader process took them for absent, and closed without them. They now stay
connected to the leader and its standby, which wait 6 s after their own start for the calls. A third leader waits for the straggler timeout: 27 s in a
real run of 4,000 peers with 60% outbound-only and 30% killed.

Calling the first two *unsuspected* candidates would shorten that. It was rejected: after a silent loss of both, idle voters
notice nothing, and the third leader cannot tell that case from a reset, so it would drop their votes. Watching the
leaders would undo the idle phone's savings. scale-decision.md tells the two cases apart.

second-failures.md continues from here, and recovery.md covers mass dropouts and partitions.
