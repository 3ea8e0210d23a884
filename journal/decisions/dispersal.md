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
| The same for incompressible votes | 0.5 V more a peer (calculated) | Not done: above 1,000 bytes a slice, a peer disperses its own. |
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
