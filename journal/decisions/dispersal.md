# Getting a vote to its holders

## Problem

A message trace of the baseline at 1,000 peers had 99,000 fragment messages of about 360 bytes in a
round, of 125,000 messages in all. The largest thin vote (23 KB) took 0.7 s to upload, and everything
else waits for the last vote. speed.md has the measurements of each option.

## Options

| option | cost | result |
| --- | --- | --- |
| Each peer disperses its own vote; only thin peers use a delegate | none | The baseline: 260 packets a peer. |
| **Medium peers use a fast delegate too, which sends one message for 3 to 4 votes** | One more copy of the vote, and up to 0.6 s of waiting for a batch | 160 packets a peer and equal bytes. The gain in time is within the noise. |
| The same for incompressible votes | 0.5 V more a peer (calculated) | Not done at first: above 1,000 bytes a slice, a peer dispersed its own. [It was built later.](batched-large-votes.md) |
| **A thin peer codes against its previous vote** | The delegate decodes and encodes again: about 11 ms | Uploads of 15 KB (largest 23) become 5 to 7 KB (largest 8 to 11). That is 0.45 s less for the last vote (calculated). At 1,000 processes on 32 cores no gain is measurable, because CPU time decides there. |
| The same for medium peers | 5 ms more a peer, for 0.09 s (calculated) | Not done. |
| Cells of 64 holders | A random loss of 30% of 1,000 peers costs some cell its majority in 0.44% of cases, not 0.007%, and can make retained tallies unreadable | About 10% faster, and 8% fewer bytes. Off by default: `--holders-per-cell 64`. |

The guess was that messages dominate the CPU time. They did not: removing 55% of them changed it
little. speed.md has the profile.

## Pacing

A dispersal writes to 96 connections at once, so TCP's congestion control does not limit its sum, and
an incompressible vote is three times a link's queue. It is paced by the registered uplink after a
burst of 48 KB or 0.25 s. This was built from the start, and not measured by itself.

A peer without a hint registers 8 Mbit/s, the highest rate that it can measure, and was paced to it: with 2
inbound and 38 outbound-only peers and 500,000 probes, a round took 98 s. That rate is a lower bound, so it
is no longer paced, and a long message counts only with its initial window, since TCP paces the rest.

That burst only kept the queue from overflowing. `TCP_INFO` of 1,000 peers showed 0.49 V a peer
retransmitted in round 2 of `random_votes`: 70 segments, of which 55 were reported back as duplicates,
and 57 tail loss probes. A probe is sent after two round trips, here 80 to 240 ms, and the burst queued
segments for 250 to 380 ms. The pacing also left no room for acknowledgements. The fleet simulator does
not model these probes.

Rounds 2 and 3 of `random_votes` at 100 peers, single runs on a machine with other load:

| option | mean upload, V | retransmitted in round 3, V | p99, s |
| --- | --- | --- | --- |
| burst of 0.25 s or 48 KB, the whole rate | 3.88, 3.63 | 0.28 | 7.4, 6.9 |
| **burst of 50 ms for large fragments, 88% of the rate** | 3.43, 3.44 | 0.01 | 6.0, 6.2 |
| the same, and each disperser starts at another holder | 3.47, 3.47 | 0.03 | 6.1, 6.0 |

The burst and the share were not measured separately. The guess that simultaneous messages overload
one holder's downlink was wrong. Small fragments keep the long burst, since a short one costs a
wake-up every 25 ms and `keyboard` is CPU-bound.

At 1,000 peers, rounds 1 to 3, with tracing and other load:

| | mean upload, V | worst upload, V | worst download, V | CPU in round 2, ms |
| --- | --- | --- | --- | --- |
| before, seed 7, two rounds | 4.90, 4.69 | 11.1, 11.4 | 12.0, 11.2 | 121 |
| after, seed 7 | 4.47, 4.33, 4.29 | 10.7, 10.7, 10.7 | 11.0, 10.8, 10.8 | 156 |
| after, seed 3 | 4.46, 4.29, 4.27 | 10.6, 10.7, 10.7 | 11.1, 10.8, 10.7 | 158 |

## Signatures

The reference design has a thin peer sign its upload. Instead, the voter names its vote's digest to
the cell leader over its own authenticated connection, and fragments alone admit nothing. That saves
a signature check for each of 96 holders. It stops a vote in another peer's name, and not a delegate
that alters the content; the trust model excludes that.

## The cell leader's uplink

An `Admit` for 125 votes has 1.6 KB, and went to 99 holders: 172 KB, or 0.28 s of a fast link, between
the last receipt and the tally. Holders already have each vote's id with its fragment. `CellAppend`
sends a bitmap and a hash to those that have reported every vote of the entry, and the whole entry to
the few others: 35 KB (simulated).

Counting before the `Close` commits would save about 0.25 s more (calculated). It was not built: it
helps only a cell in which every voter has voted, which a real fleet rarely has, and a wrong guess
would have to be recalled from every level of the butterfly.

## Where a live fleet's bytes go

Simulated: `live_fleet` with 900 peers, of which 60% are behind NAT; seed 1, round 3. The first column has 1,000 peers. Other work changed the stored sums and the counts in between.

| KB of a mean peer | before | with revisions, compact fragments and fewer copies | and offloading |
| --- | --- | --- | --- |
| fragments | 104.2 | 70.2 | 70.7 |
| uploads, bases and offloaded votes | 11.7 | 3.9 | 7.4 |
| restored fragments | 14.5 | 1.2 | 1.3 |
| everything, V | 2.47 | 1.60 | 1.66 |
| the worst peer, V | 29.8 | 16.0 | 14.2 |

Calculated for one vote, the [compact form](code-rate.md#where-holders-are-scarce) saves 17 KB, and sending standbys only the last votes' slices another 17 KB.

## Offloading

The 12% of the peers that are fast and accept connections sent four fifths of the fragments, up to 11.6 V each, while 200 medium holders sent only their own vote.

| option | result |
| --- | --- |
| Assign medium holders more voters | Not built. A medium link needs 0.55 s for each vote, which a burst would wait for. |
| The voter selects a medium delegate if its last round was long | Not built. A burst that is slow for another reason would then stay slow. |
| **The delegate passes a vote on, once the voting has lasted 2.3 s and is not ending** | A fast server sends up to about 5 V of fragments. The mean upload grows by 0.05 V, and the median acknowledgement from 1.7 to 1.9 s. |

The target of 10 V for the worst peer is still missed. In rounds 3 and 4, the worst peers had 14.2 and 14.6 V:

- A cell's leader sends 106 holders an entry, a request for receipts and often a view, about 24 times: 6.4 V, and 1.5 V of TCP acknowledgements. Half as many batches
  would save about 4 V, and add 1.3 s to each acknowledgement (calculated). Views without the absent voters that hold nothing, and requests without their lists, would save about 1 V each.
- A fast server can also write a part of the stored sum (3.7 V), stream a slice's counts (3.2 V) and relay. No role is assigned with regard to the others.

Sending nothing to a holder that the leader reports as absent changed neither the retransmissions (7.8 against 7.7 KB) nor the handshakes, and was reverted.

## A backlog defeated the pacing

With 95% of 600 peers behind NAT, the first round's cell closed 50.7 s after the last submit (simulated). Most voters had uploaded three to five times. A delegate's messages
grew with its backlog, and each counted as one initial window, so its uplink queued for seconds. Its pongs came late, its voters hedged, and that added to every backlog.
Messages of small fragments now end at that window, and a backlog gets the short burst. The cell then closed after 10.9 s, which a voter that had vanished took anyway.
The fragments fell from 344 to 130 KB a peer, and the uploads from 3.5 to 1.3.

## A burst's CPU time

`keyboard` on 300 real peers of a busy machine, with tracing: 54 ms of CPU time a peer from the first submit to the last labels. Timers take 11.5 ms, which includes counting;
23 frames of fragments 9.3 ms; the submit 6.0; a delegate's decoding 4.2; commits 4.3; pings and pongs about 4. A frame of fragments is 90 Python calls, none of which stands out.
On 32 cores, 1,000 such peers need 1.7 s, so that workload is bound by CPU time there. A voter no longer pings its standby delegate in advance, since the detector
now probes later candidates in parallel once the first is late. That is a fifth of a burst's pings.

## A voter that was cut off

A voter that reaches no holder ends as its own delegate, and stayed that after its return. Its vote then waited for the leader's stall timeout, which slow links extend to 20 s.
It now uploads again once one of its first two delegates answers. In a simulation of 30 peers, its admission followed its return after 10.5 s instead of 14.0 s.
The rest is not the upload, which left after 0.5 s: the voter addressed a backup, and the real leader only after 9.4 s.

After a healed partition, a leader still asks for missing fragments 4 s after it could: 2 s in which holders may return, and 2 s after the last receipt.
Returned holders need only their own fragments, so that request could leave at once. That is not built.

## A stretched burst costs more

At 1,000 real peers on 32 cores, `keyboard` took 140 to 160 ms of CPU time a peer and 4.5 to 5.5 s (one run, with revisions and shares but before the compact form).
With 160 to 200 peers on 4 busy cores, a round of 3.4 s had 190 packets and 90 ms a peer, and one of 7 to 10 s had 415 to 625 packets and 150 to 230 ms.
The probable cause, from the code and not from a trace, is that fixed times decide what a burst is. After 0.8 s delegates stop batching, after 1.3 s standbys get copies,
after 2.3 s votes are offloaded, and after 4 s late voters send bases. Each adds CPU time to a machine that lacks it.

Extending the first three by 12 times the process's lag, up to 2 s, was built and **not kept, since no gain could be shown**. Rounds 2 to 4 took 8.8, 5.8 and 4.3 s with it,
and 6.5, 7.4, 5.8, 4.7, 10.6 and 3.9 s in two runs without; other work shared those cores. A first comparison seemed to show 30% less, but its patch had not applied: that is the noise.
It needs an idle machine. A burst could also be defined by the share of the cell that has announced a vote, which only the leader knows.

Offloading has not been timed at 1,000 real peers either. In a calm round of 400 real peers, helpers sent 147 of 193 offloaded votes, the delegate 44, and both 2.
