# The encoding of stored tallies

## Problem

A stored part was the payload of a [partial tally](tally-encoding.md) without reference labels. The `keyboard` tally of 1,000 voters (round 4, seed 11: 2.5 million entries) took 3.7 MB,
and every byte of it is sent 2.6 times to the keepers.

## What the tally's entropy is

Probes that end in the same word get almost the same votes, so most rows nearly repeat another one. The old code ordered rows by their previous label and coded gaps, which takes
at least one bit for a repeated entry and usually several. Coded as one part, the same tally takes **0.72 MB**, which is the best bound on its entropy that I have. A part can only refer to its own rows,
so the size depends on the number of parts.

## Options

Sizes in MB, extrapolated from two parts of each tally. `trained` has 200 voters, in round 1.

| option | keyboard, 144 parts | 48 | 24 | 12 | new probes, 24 | trained, 24 |
| --- | --- | --- | --- | --- | --- | --- |
| the old code | 3.76 | 3.72 | 3.68 | 3.62 | 0.52 | 2.31 |
| rows sorted by their three top classes, then xz | 3.92 | 3.19 | 2.59 | 2.02 | 0.64 | 2.77 |
| each row as a difference from its most similar earlier row, found by a dense matrix product | 3.23 | 2.71 | 2.24 | 1.77 | 0.51 | 2.61 |
| the same, found by 16 MinHash values | 3.41 | 2.89 | 2.41 | 1.93 | 0.54 | 2.95 |
| **rows sorted by their three top classes; runs of one class in adjacent rows** | 3.41 | 2.91 | 2.46 | 1.99 | 0.57 | 2.37 |
| the same with six classes | 3.41 | 2.91 | 2.46 | 1.99 | 0.57 | 2.37 |
| the same with an ideal order-0 code for each stream | 3.10 | 2.72 | 2.31 | 1.87 | 0.50 | 2.15 |

Runs need one sort and no search, and lose nothing where rows are unrelated. Explicit references gain 9% more on `keyboard`, at quadratic cost, and lose 10% on `trained`. An arithmetic code would gain 6%.

The whole tallies, in the code that was kept (`tally/stored_codec.py`):

| | 128 parts | 48 | 24 | 10 | 1 |
| --- | --- | --- | --- | --- | --- |
| keyboard | 3.44 | 2.89 | 2.44 | 1.87 | 0.72 |
| new probes | 0.54 | 0.54 | 0.53 | 0.53 | 0.53 |
| trained | 2.46 | 2.37 | 2.33 | 2.29 | 2.23 |

Encoding takes 65 to 80 ns of CPU time for each entry, and decoding 40 to 65 ns. A part may now have 262,144 entries, not 65,536, so that one executor's range is one part.

**By itself this saves 34% of the stored bytes of `live_fleet`**, whose tally has 24 parts, and nothing on the two other workloads.

## Not taken

- **Fewer parts.** Joining 24 parts into 10 saves 0.57 MB, or 1.5 MB with parity. Moving their inputs costs about 2 MB, and each writer would send twice as much.
- **Differences from the previous round's tally.** A tally must stay readable when an earlier one expires or is lost.
- **Previous labels as the reference.** Lost labels are elected again from the tally, so it cannot depend on them.
