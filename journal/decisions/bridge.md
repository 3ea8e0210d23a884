# The bridge: which parameters to merge, and how

## Problem

Labels carry one word per probe, so contexts without a probe learn nothing from other peers. Merged
parameters could fill that gap. They must be exact, counted once and identical everywhere, without a
second protocol. The only earlier trial (each phone's 1,000 most changed rows, every 2 rounds, with
50,000 probes) gained nothing.

## Protocol

The tally is a histogram, and a histogram determines the mean. So a fixed-point value is voted as a
class, and only the label's computation differs. Admission, erasure coding, the butterfly, the tally's
digest and the audit are unchanged. A tally row has at most 2^bits entries. Sums in place of
histograms would be smaller above about 4 bits, but would be a second tally format.

Ties round to even. Rounding half up would add a quarter of a step, on average, to each row with two
voters.

## Search

A prototype, on seed 1: 100 phones, 10 rounds, accuracy on 22 of them, one run per row. Differences
of 0.2 are noise, and "smallest" is 2 phones. Labels are the count model's. Bytes are a phone's totals
with the codec of commit 9d1af93, and exclude its votes on ordinary probes. Unless stated there are
2,000 probes, a merge in every round, the tables E1 and O (64,000 rows), 4-bit values, and means with
2 more bits.

### Which rows

*Nomination*: rows are hashed into buckets. Each peer votes for its most changed row per bucket on an
ordinary probe, and the next round merges the winners. *Stripes*: merge m covers the rows that are
congruent to m.

| rows | global | own | smallest | KB up | KB down |
| --- | --- | --- | --- | --- | --- |
| no bridge | 12.8 | 16.8 | 17.7 | 3 | 3 |
| nomination, 8,000 buckets, no budget | 15.3 | 18.3 | 17.7 | 395 | 584 |
| the same, but not the rows that were just merged | 16.3 | 18.7 | 17.7 | 403 | 1,389 |
| 8,000 buckets, 1,000 rows per peer | 16.8 | 18.8 | 18.3 | 270 | 1,200 |
| the same, every 2 rounds | 16.5 | 18.7 | 18.2 | 157 | 776 |
| 8,000 buckets, 250 rows per peer | 16.2 | 18.3 | 18.3 | 98 | 1,052 |
| 2,000 buckets, 500 rows per peer | 15.5 | 17.8 | 18.0 | 110 | 311 |
| **10 stripes**, no budget | 15.6 | 18.1 | 18.5 | 151 | 1,151 |
| 10 stripes, 100 rows per peer (1 more bit) | 15.3 | 17.8 | 18.3 | 50 | 455 |
| 4 stripes, every 2 rounds | 16.3 | 18.5 | 18.8 | 181 | 1,434 |
| 4 stripes | 16.9 | 18.9 | 18.8 | 359 | 2,898 |
| 50,000 probes, no bridge | 17.7 | 19.7 | 18.3 | 3 | 59 |
| 50,000 probes, 8,000 buckets, 1,000 rows per peer | 18.2 | 20.1 | 18.3 | 275 | 1,337 |
| 50,000 probes, **10 stripes** | 18.1 | 20.1 | 18.7 | 152 | 1,237 |

The wrong guess was that the most changed rows matter most. They belong to frequent words, which every
peer of that language knows and the probes cover; that is probably why the earlier trial failed. What
pays is to merge *every* row once. Nomination improved when a smaller budget forced it to move on.

With few probes, nomination needs a half to a third of the download of stripes for equal global
accuracy. With 50,000 probes the two are equal, and stripes upload less. Stripes were chosen because a
plurality gives most buckets to the largest language, and because they need no nomination round and no
state. Nomination would be worth building for a table whose rows are mostly unused. It existed only in
the prototype.

### Everything else

| change | global | own | KB up | KB down |
| --- | --- | --- | --- | --- |
| *8,000 buckets, no budget* | 15.3 | 18.3 | 395 | 584 |
| only E1 | 14.2 | 17.8 | 304 | 428 |
| only O | 12.9 | 16.9 | 284 | 426 |
| E2 as well | 15.2 | 18.4 | 474 | 687 |
| every 5 rounds | 15.2 | 18.3 | 116 | 319 |
| blend half of the mean into the local row | 15.4 | 18.2 | 467 | 651 |
| reset Adagrad on merged rows | 15.5 | 18.1 | 483 | 898 |
| rank rows by private example count, not by distance | 15.2 | 18.2 | 391 | 557 |
| *8,000 buckets, 1,000 rows per peer* | 16.8 | 18.8 | 270 | 1,200 |
| differences from the last merge, not values | 16.6 | 18.7 | 279 | 1,376 |
| *10 stripes, means with 1 more bit* | 15.6 | 18.1 | 151 | 983 |
| **means with no more bits** | 15.5 | 18.1 | 149 | 817 |
| 5 bits, limit 3 | 15.5 | 18.1 | 156 | 1,042 |
| 3 bits | 15.5 | 18.1 | 136 | 810 |
| 3 values | 14.9 | 17.7 | 121 | 607 |
| also vote rows that only labels or negative samples changed | 14.9 | 18.0 | 309 | 912 |

Values do as well as differences, and need neither a copy of the last merge nor an unbroken series of
merges. Ranking by example count needs no such copy either. Abstention matters here as it does for
labels: without it the upload doubles, and slang falls from 80.6 to 78.4.

## Mistakes after the first version

- **4 bits as the general default.** A PyTorch perceptron's weights are smaller than its step of 0.25.
  On digits with 20 probes (seeds 0 and 1), accuracy fell from 0.65 to 0.60. It is 0.73 with 8 bits
  and a limit of 4, and no higher with 12 bits. Only the neural model's bridge now uses 4.
- **A budget that ignored the previous labels.** The peer encodes a vote against them, and they are
  another stripe's values. A vote of 5.0 KB by itself took 7.2 KB. The budget now uses that encoding.
  A codec that could ignore the reference would save that third, and one that knew the row width would
  save most of the cost of the abstention mask.

## Cost on real peers

15 peer processes on loopback, 50,000 probes, the neural model's default bridge (204,800 averaged
probes), seed 11, 5 rounds, one run each on a loaded machine. Per peer and round:

| | mean upload, KB | largest upload, KB | CPU, ms | resident memory, MB |
| --- | --- | --- | --- | --- |
| no bridge | 32 | 92 | 53 | 67 |
| bridge | 124 | 471 | 82 | 78 |

That, and a gain of 0.4 points at 50,000 probes, is why the bridge is off by default.

The figures of measurements-0.1.0.md omit seed 13: three of its eleven runs ended without output. The cause was not traced, and their
script no longer exists, so there is no test.
