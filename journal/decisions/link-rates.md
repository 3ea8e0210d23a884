# Measuring uplinks

## Problem

The layout gives slices, relaying and delegation to the peers with the best hints. With no hints at
100 peers, rounds 1 and 2 had a p99 of 14 s and 5.5 s, against 2.9 s and 1.8 s with right ones.

## Options

All figures are the p99 in seconds of rounds 1 to 6 of `keyboard` at 100 peers, in single runs on a
machine with other load.

| option | 10% of hints wrong | no hints |
| --- | --- | --- |
| Round-trip time of a 12 KB probe minus that of empty ones; abandoned if a vote arrives | 8.0, 4.0, 4.1, 6.6, 4.5, 4.5 | 15.9, 7.3, 3.2, 1.9, 2.0, 2.1 |
| **An empty and an 8 KB probe back to back**; the gap between the replies | 7.8, 6.2, 2.1, 1.6, 1.5, 1.5 | 14.0, 5.5, 3.2, 3.2, 2.6, 2.6 |

The first needed 1.1 s of idle link for each sample on a thin peer. The peers with the worst hints
are the ones that are busy for the whole round, so they never finished. The second needs one round
trip. It corrected exactly the 10 wrong hints, and none with right hints.

TCP's own delivery rate was not tried: it is per connection, and a holder sends a few hundred bytes
on each of 100.

## Noise

With 28 clusters starting at once on one machine, one run had a round of 20 s, which a rerun alone
did not (2.9 s). The probable cause is a paused process, which handles both replies together, so
that a thin link looks fast. The whole sample's time is a certain lower bound of the rate, so a rate
is now at most 4 times that bound, and a correction needs 5 samples in a row in place of 3. At 1,000
peers on 32 cores, 1,027 samples then made no correction to right hints. The table above is from
before this change; docs/performance.md has the current figures.

A sample costs 8 KB once an hour, or 2 B/s.

## A hint that no sample can refute

With 10% of the hints wrong, one peer still uploaded 1.1 MB in every round. Its hint was 50 Mbit/s for
a link of 5, and a sample cannot tell rates above 8 Mbit/s apart, so it was never corrected and was the
delegate of about 20 votes. Delegation now caps every rate at 8 Mbit/s. At 400 simulated peers, the p99 of
rounds 3 and 4 went from 2.66 and 2.65 s to 1.97 and 1.73 s; right hints give 1.63 and 1.60 s.

## Delayed samples confirmed wrong hints

`wrong_hints` still took twice the time at 1,000 real peers. A trace showed 32 of the 79 refutable
hints uncorrected in round 4. Eleven were 1 Mbit/s links hinted as 10, each a relay and the delegate of
4 votes; their fragments arrived last in every round.

The samples ran during the handshakes of the warm-up, which saturate the shared cores. Replies then
arrived together, after up to 1.4 s. Such a sample proves nothing, but it did not contradict the hint,
so the next one came an hour later. The fleet simulator has a core for each peer and takes no samples.

Each step adds to the one before. All are single runs at 1,000 peers, with tracing and other load, so
the times are diagnostics; the registered rates are the evidence.

| step | workload, seed | p99 of rounds 1 to 4, s | registered rates |
| --- | --- | --- | --- |
| Before | `wrong_hints`, 7 | 11.7, 5.7, 5.3, 6.5 | 32 wrong |
| Repeat samples until 3 have the minimum of both times; take the maximum over 2 targets | `wrong_hints`, 7 | 11.8, 4.3, 4.1, 4.6 | 2 too low |
| The same | `no_hints`, 7 | 33.6, 5.6, 6.3, 5.5 | Four 1 Mbit/s links had 2.8 to 8. A standing queue on a thin target compresses every sample alike, and the maximum selects that. 23 samples a peer. |
| One target, the first of 4 to reply; at most 7 times the lower bound; 2 samples within 5% | `random_votes`, 7 | 13.3, 23.8, 10.4 | Two delayed samples agreed by chance on 4 of 200 thin peers. One became a holder. |
| 3 samples within 6 ms; at most 8 times the bound | `no_hints`, 7 | 32.6, 3.4, 3.9, 3.3 | 12 too low in round 2, and 3 in round 4 |
| The same | `wrong_hints`, 3 | 13.3, 5.9, 5.0, 4.3 | 5 corrected a round late: a gap of 0 reads as 8 Mbit/s, which matched the hint. |
| **A match counts only within 8 times the bound** | `wrong_hints`, 11 | 13.3, 3.3, 3.0, 2.9 | All 88 refutable hints corrected for round 2, and no other |
| The same | `no_hints`, 11 | 32.8, 3.3, 3.2, 2.6 | 16 too low in round 2, and 13 in round 4 |
| The same | `keyboard`, 11 | 4.4, 3.1, 2.8, 2.7 | No correction; 2.3 samples a peer, or 5 B/s |

Accurate results allowed a tolerance of 2 in place of 3. They also take longer: at 100 peers without
hints, none was ready for the first decision, and round 2 took 59 s under a thin cell leader. So a peer
without a rate reports a low estimate from its first sample, and sampling starts as soon as the peer is
ready. The cost is up to 0.26 s for a thin peer that votes at that moment.

Retrying an inconclusive measurement on a timer kept an idle network sending. A retry now also needs a
new height.

## What remains

- About 4% of the fast peers without a hint choose a thin target, whose downlink they then measure.
  They work as 1 Mbit/s peers until the next measurement.
- The emulated links have no jitter. With over 6 ms of it, a measurement takes all 10 samples, or
  23 B/s (calculated), and raises a rate to at most 3 times its lower bound. That is unmeasured.
- Round 1 without hints takes 33 s: the layout is older than the measurements, and 35 of the 166
  relays are thin. The proposal takes 13 s to be chosen. Rates would have to reach the proposer without
  a vote, and it would have to abort an attempt that has no votes, as for a membership change. That is
  a new message and a recorded abort for one round in a network's life, so it was not built.

## Not covered

A target whose downlink is slower than the measuring peer's uplink gives too low a rate. Choosing the first
holder to reply makes that unlikely and does not exclude it. The earlier meter's test of this case has no
successor.
