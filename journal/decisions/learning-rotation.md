# Probe rotation

## Problem

Fixed probes close 82 to 83% of the global gap; the target for the best setting is 90%. New probes
cover more contexts, but have no previous label to compress against, and the default must stay
within 93.75 KB of mean upload.

## Design

Round r uses a window of a shared pool that starts at `(r - 1) * rotation_count`. That is a function
of the round number, so the protocol is unchanged. A probe keeps its index while it is in the
window. New probes are spread with a golden-ratio stride, because a contiguous block would put all
incompressible votes in the slices of a few holders. The contiguous form was not measured.

## Pool size

Seed 1, static text, caps 1.5 and 2 unless stated, gap closed (global, own):

| probes labelled in total | gap |
| --- | --- |
| 50,000 distinct | 82.7, 78.7 |
| 140,000 distinct | 88.3, 89.6 |
| 275,000 distinct (caps 1.5, 1.5) | 90.7, 91.9 |
| 500,000 distinct (caps 1.5, 1.5) | 91.1, 93.2 |
| 500,000 with repeats | 90.2, 92.5 |

## Held-out seeds

This section and the next use the earlier abstention rule and codec.
1,000 phones, static text, tally in process, seeds 11 / 12 / 13:

| rotation | gap, global | gap, own | last vote, KB | last labels, KB |
| --- | --- | --- | --- | --- |
| 0 | 82.4 / 83.3 / 83.0 | 80.9 / 85.3 / 83.0 | 16.3 / 16.5 / 16.0 | 0.0 |
| 2% (seed 11) | 84.4 | 83.0 | 16.7 | 2.1 |
| 10% | 86.7 / 87.3 / 87.3 | 89.1 / 93.5 / 90.7 | 18.2 / 18.4 / 18.0 | 9.1 to 9.2 |
| 50% (seed 11) | 91.1 | 96.9 | 21.8 | 35.8 |
| 100% | 91.7 / 93.2 / 91.1 | 98.2 / 103.0 / 100.0 | 24.0 / 24.4 / 24.0 | 58.9 to 59.2 |

The labels, not the votes, are most of the cost: every peer downloads them, so some peer uploads them.

## The wrong guess

10% looked like the default: 4 points of the global gap for 11 KB. Then the demo, in which a tenth
of the text arrives per round, showed no gain. 100 phones, seed 11, global / own accuracy:

| rotation | static text, in process | growing text, real peers | mean upload, KB | largest, KB |
| --- | --- | --- | --- | --- |
| 0 | 17.57 / 19.05 | 17.57 / 19.05 | 58.2 | 255 |
| 10% | 17.91 / 19.34 | 17.60 / 19.01 | 67.9 | 300 |
| 100% | 18.28 / 19.57 | 17.63 / 18.94 | 114.3 | 545 |

The fleet size is equal in both columns, so the growing text is the cause: a probe that has left the
window keeps a label from a time with less text. Uploads are TCP payload, one run each, on a machine
under heavy unrelated load. On real text, full rotation of a pool of 165,203 probes raises global
accuracy from 7.42 to 8.06 and own accuracy from 11.71 to 11.86.

## The second wrong guess

"No gain on growing text" holds only for small fleets. With 1,000 real peers, seed 11, growing text
and the current abstention rule (`benchmarks/learning_fleet.py`, one run each):

| rotation | gap, global | gap, own | mean upload in rounds 2 to 10, KB | core-s and MB: median phone; largest |
| --- | --- | --- | --- | --- |
| 0 | 82.2 | 79.2 | 49.9 | 0.056, 14.1; 0.074, 17.6 |
| 10% | 85.6 | 84.0 | 54.7 | 0.074, 19.9; 0.092, 23.8 |
| 100%, static text | 91.8 | 97.0 | 102.2 | |

A likely cause is that 1,000 phones have enough text for a good label even in the early rounds.

## Decision

Off by default. 100% exceeds the upload limit. 10% is well within it, but the count model then exceeds
its 20 MB by round 10 and keeps growing, and a small fleet gains nothing. Not tried: storing labels as
one 32-bit word per pool entry, or evicting the oldest, either of which could make 10% the default.
