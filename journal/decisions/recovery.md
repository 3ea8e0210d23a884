# Recovery from a mass dropout and from a partition

Figures are from `tallynet simulate-fleet --votes close --vote-pool 64 --cpu-scale 0` at 375 peers (three cells), and so
simulated, unless they say "real". Each is one run of one fault in a first round. Times are p99, in seconds from the submit,
or from the heal. A round without a fault takes 6.2 s. The simulator was restructured half-way, which changes what a seed
runs, so compare within a row only.

## Problem

At 1,000 real processes, `mass_dropout` took 19, 26 and 7 s, and 26, 39 and 9 s if the peers fell silent. `partition_heal` took 26, 8
and 26 s from its heals, and one peer received 241 V.

An earlier trace of its round 2, at 200 peers, had the labels 34 s after the heal:

| seconds | what happened |
| --- | --- |
| 14 | Incompressible votes were dispersed again, for the holders that had been cut off. Thin voters uploaded to a second delegate. |
| 8 | Slices that had reached only substitutes were rebuilt from whole votes, 4.8 V a peer in all. |
| 12 | Messages queued for 3 s, so a second proposer started. Its phase 1 carried the labels back up the tree. |

## Roofline

Calculated for incompressible votes, a cell of 125 voters and 100 holders, and 50 slices.

| step | what crosses the slowest link | seconds |
| --- | --- | --- |
| admission | 1 V at 256 kbit/s, then the dispersal and a commit | 3.9 |
| restoring 15 slices of a cell | each voter's 15 slices, and one rebuild of each of 37 lost votes: 0.85 V from a 1 Mbit/s holder | 0.7, and 0.4 of round trips |
| a second upload, if the delegate is lost | 1 V at 256 kbit/s, and the dispersal | 3.9 |
| counts and merges | 0.17 V from a 1 Mbit/s holder | 0.3 |
| the labels | 6 V from a 5 Mbit/s relay, then 1 V into a 1 Mbit/s downlink | 1.7 |
| detecting a silent peer | one ping interval and one timeout | 6 |
| detecting a heal | one retransmitted SYN, and a handshake | 1.3 |
| dispersing again after a 50/50 cut | receipts, 50 handshakes, 1 V at 1 Mbit/s, a commit | 2.5 |

| fault | roofline | before | after |
| --- | --- | --- | --- |
| 30% killed after the last acknowledgement | 7.0 | 10.0 | 8.3 |
| the same, silent | 13.0 | 27.5 | 15.6 |
| 30% killed half-way | 9.8 | 14.0 | 10.9 |
| the same, silent | 15.8 | 24.1 | 16.0 |
| 50/50 from the start | 5.8 | 16.2 | 7.8 |
| 50/50 after the last acknowledgement | 3.3 | 12.9 | 4.3 |

So the targets of 10 and 15 s for a silent loss are below the roofline, as long as a suspicion takes 6 s.

## Who received the most, and why

The 241 V were not traced. The simulator showed 40 to 57 V at 375 peers, nearly all `FragmentsReply`, on a holder that rebuilt most votes of its cell:

- **Stale suspicions.** After a heal, the first frame on a half-open connection is reset, which is a new suspicion. A holder
  skipped the voter at once, and the first holder that it did not suspect rebuilt the vote: 1 V for a slice of 2 KB.
- **Refusals.** A side with 49 of 100 holders can rebuild nothing. Each rebuilder fetched what there was and refused, so ever fewer
  holders got all requests, and fetched the same fragments again.

## The gain of each change

Each row adds to those above it.

| change | case | before | after |
| --- | --- | --- | --- |
| The peer that has the data is skipped only if a leader lists it, or if it has failed since the request began | 50/50 from the start | 16.2 s, 57 V | 9.9 s, 16 V |
| A slice's executor fills its gaps during the voting, also for large votes | the same; killed half-way | 9.9; 14.0 | 9.0; 13.0 |
| A peer has at most 400 KB of unfinished rebuilds, and refuses the queued ones too | 50/50 at the end | 39 V | 39 V: it only bounds the rate |
| Six leader candidates watch their predecessors; substitutes stop when the quorum is lost; phase 1 is repeated after that (not measured apart) | 50/50 at the end; silent | 11.7 s, 39 V; 27.5 | 7.7 s, 13 V; 17.5 |
| A thin voter's slices come from its delegate or a rebuild, in the same step | killed at the end, until the proposal | 6.8 | 5.8 |
| A backup starts no ballot while large labels spread | `mass_dropout` round 2, seed 2 | 23.1 | 14.6 |
| Rebuilds of large votes rotate over the holders | its round 1, worst download | 13.7 V | 11.5 V |
| A frame for a connection with four unanswered retransmissions redials | 50/50 at the end; 30% for 11 s with `keyboard` votes, 250 peers | 6.1; 15.0 | 3.7; 10.6 |
| The proposer polls after a heal, and so finds the other side's ballot | that `keyboard` case | 10.6 | 8.4 |
| A blocked leader sends no batches, and resends its views (not measured apart) | 50/50 from the start | 9.4 | 8.3 |
| Large labels go to a spare relay before the standby | killed at the end, two seeds | 9.4, 9.2 | 8.0, 7.6 |
| A voter's second upload skips silent delegates, and other changes in between | silent half-way | 20.7 | 17.1 |
| A poll without a quorum restarts with the cells' suspicions | silent at the end, seed 2 | 18.7 | 15.4 |
| No redirection for 2 s after a leader was blocked; views go to all holders again | 50/50 from the start | 8.5 s, 18 V | 7.9 s, 15 V |
| The backoff of `DispersalRequest` restarts after progress | the `keyboard` case, three seeds | 9.2, 12.0, 9.7 | 8.8, 9.4, 9.7 |
| A source with 0.5 s of labels queued defers a `HistoryRequest`, and the requester pings two workers | 50/50 while 30% are a round behind; worst upload | 12.4 s, 59 V | 10.6 s, 34 V |

`live_fleet` at 250 peers, two seeds, had medians of 3.44 and 1.90 s before the first five rows, and 3.19 and 1.87 s after.

Two faults were found on the way. A loss that was reported twice within 2 s aborted the attempt, since a report lasts as long as the
abort timeout; the loss must now be reported again after it. And a `Decided` message that left the peer's deadline unchanged caused no flush.

## What failed, and wrong guesses

- **Handing fragments back** was the plan, and was not built. The voter's copy costs the same bytes, and needs no new message.
  The rebuilds came from stale suspicions, not from where the fragments were.
- **Sharing chunks between the nodes of one relay** gained nothing. The late subtrees had a substitute that had already accepted the
  proposal, and so withheld the chunks for 1 s, as it would after an adoption.
- **Withdrawing reported suspicions** with each new view saved 3% of the frames, and no time.
- **A backup leader that yields for 4 s** to an earlier candidate changed no run. Duels last as long as the stalled connection.
- **Always waiting 4 s** before skipping a suspected source of a small vote saved no rebuild.
- **Rotating the rebuilders of old rounds too** lowered the worst download of two overlapping partitions only from 25.6 to 24.5 V.
- **Pausing background repair** while a link is busy once gave 27 s in place of 34 s. A round without a quorum would suspend the repair for good.
- **Pausing it only while the open round is late, for at most a minute,** lowered the mean upload of `partition_heal`'s round 4 from
  11.9 to 10.4 V (250 peers, two seeds), and neither its time nor its worst peer. Most of those bytes repair round 3, which is needed.
- **Rebuilding one vote, not all, when a repair transfer stalls** changed nothing there.
- **The path monitor on every peer** found a heal 1.3 s sooner than the redial does, but polls each connection every second.

## Real processes

1,000 peers, seed 1, one traced run each. `636e32e` lacks the last two changes of the table. Every run passed.

| workload | target | 0.1.0 | before | `636e32e` |
| --- | --- | --- | --- | --- |
| `mass_dropout`, s | 10, 15, 6 | 13.9, 34.0, 6.9 | 16.2, 24.9, 7.0 | 15.2, 20.8, 8.7 |
| `partition_heal`, s from the heals of rounds 2 and 4 | 10 | 32, 54 | 26, 26 | 15.4, 9.7 |
| its worst peer, V | 15 | 256 to 395 | 241 | 52, 77 |

The silent variant took 21.1, 34.7 and 10.4 s on an earlier commit, which still delayed `Decided`, on a host that stole CPU time.
At 1,000 simulated peers, without the last change, `mass_dropout` takes 8.8, 15.5 and 6.1 s, and round 2's heal 9.7 s. The real traces differ in this:

- The cells close after 6.8 s, not 4.0, since the processes share 32 cores. One restore on a 1 Mbit/s holder then takes 2 s.
- The proposer of round 2 had a 1 Mbit/s link, and its labels took 5.4 s.
- Round 3 has no fault, and was slower in three runs in a row. The thin voters' uploads began 0.8 s later, and a peer used 151 ms of CPU, not 121. The cause is unknown.
- The 77 V are mostly `FragmentsReply`, in a round with 2,286 rebuilds and 66,000 requests to repairers. So background repair of earlier rounds
  goes on during a partition, and is the next thing to bound. At 1,000 simulated peers, its failing rebuilds took 57% of the
  CPU time of one sampled interval, over half of it to list the repairers. That list is now kept.

## What remains

| seconds | a silent loss after the last acknowledgement |
| --- | --- |
| 3.9 | admission |
| 6 to 7 | the leaders, or their successors, suspect the lost peers |
| 2 | rebuilds, restores, counts and merges |
| 2.2 | the labels |

- A closed cell could suspect after a few round trips, since no vote is at stake. That would save 3 s, and was not built: on saturated
  cores it would share wrong suspicions, which caused the one collapse so far.
- After a heal, the leader waits for receipts and 2 s of silence before it has fragments sent again.
- A fast delegate on a small side of a partition disperses for many voters, twice: up to 13 V.
- A relay that serves two or three nodes sends 12 to 18 V of labels.
- Round 2 of `mass_dropout` runs on the placement of the 70% that survived round 1, with 3.6 V of fragments for each vote.
- Real peers share their cores. Recovery about doubles the protocol's CPU time in a round, which the figures above omit.
