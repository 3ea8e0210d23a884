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
