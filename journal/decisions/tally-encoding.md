# Encoding of partial tallies

**Problem.** A cell's tally of 350 probes has about 4,200 entries on `keyboard`. As 32-bit CSR arrays,
all of a holder's tallies are about 100 KB, which is the whole upload budget.

**Choice.** Sort the entries by class rank and then by row, with rows in order of their previous label,
and code the gaps of that one sequence (`tally/tally_codec.py`).

## Options

Entropy estimates, in KB, for the positions of the entries other than the previous label: 125 voters,
350 rows, mean of 10 ranges. The number after a workload is the round. Counts add 0.9 KB on
`keyboard` 5, and the previous label's counts 0.3 KB. zstd level 3 on the three 16-bit CSR arrays
measured 8.0, 8.8, 21.7 and 3.7 KB in all.

| | keyboard 1 | keyboard 5 | trained 1 | trained 5 |
| --- | --- | --- | --- | --- |
| by row: ranks | 8.23 | 6.17 | 22.03 | 1.96 |
| by row: rank gaps | 6.91 | 5.41 | 16.74 | 1.82 |
| by row: rank gaps, given the row length | 6.86 | 5.42 | 16.73 | 1.82 |
| by class: row gaps | 5.48 | 5.16 | 8.31 | 1.87 |
| by class, rows in order of label | 5.48 | 4.86 | 8.31 | 1.87 |
| the same, given the class's frequency | 5.14 | 4.62 | 7.07 | 1.87 |
| one sequence, rows in order of label | 5.38 | 4.63 | 8.22 | 1.82 |
| **the same, in 4 sections** | 5.40 | 4.41 | 8.23 | 1.84 |
| the same, in 8 sections | 5.42 | 4.40 | 8.22 | 1.88 |

Order by class wins because rows share classes; a single sequence needs no dictionary and is best in
the steady state. Wrong guesses: the row length, the rank and a zero gap are all useless as contexts
(the last two change the counts by 0.02 KB or less).

## Result

Bytes for 350 rows, first with ANS and then with the code that replaced it (codec.md).
`python benchmarks/codec.py HARNESS_DIRECTORY` prints the current sizes.

| voters | keyboard 1 | keyboard 5 | trained 1 | trained 5 | close 5 | random 5 |
| --- | --- | --- | --- | --- | --- | --- |
| 125, ANS | 6,432 | 5,583 | 12,556 | 2,262 | 7,852 | 53,494 |
| 1,000, ANS | 23,975 | 21,382 | 31,435 | 7,351 | 38,902 | 290,698 |
| 125 | 7,228 | 6,192 | 13,552 | 2,338 | 8,050 | 54,129 |
| 1,000 | 25,884 | 23,409 | 34,375 | 7,584 | 39,686 | 296,389 |

A tally of random votes takes 9.9 bits a vote, less than the votes themselves. The new code spends
at least a bit on each integer, so it lists only the counts above 1; with all counts, that tally was
59,455 bytes. With 3, 5 and 9 sections, one tally of `keyboard` 5 was 6,384, 6,269 and 6,229 bytes.

On `keyboard` 5, with ANS and the hardware of `codec.md`: counting 125 slices takes 0.47 ms, encoding or decoding
a cell's tally 0.57 ms, and merging 8 tallies 0.85 ms. On random votes: 0.9, 3.1 or 4.0, and 9.4 ms.

## Details

- Abstentions are not sent. They are `voter_count` minus the row's counts, so the decoder checks that
  no row exceeds `voter_count`. It cannot detect a `voter_count` that is too high.
- An entry takes at least one bit, so a payload's length bounds the decoder's memory. ANS needed
  padding for that.
- Up to 32 entries are varints, which avoids the header. A first version had no entry count, so a
  truncated payload could have decoded as a different tally.
