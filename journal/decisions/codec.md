# Vote and label compression

**Problem.** A packed vote is 93,750 bytes and is sent about 2.2 times, against a budget of 94 KB.
Each of its 48 slices must decode alone. At 1,000 processes a round is CPU-bound, and the first
version, ANS for each slice, took 23 ms of a peer's 61 to 73 ms (speed.md).

**Choice.** Slices are runs and class ranks in an Exp-Golomb-like code, which NumPy writes and reads
for a whole batch at once (`tally/delta.py`, `entropy.py`). A holder counts its slices without
expanding them. Labels and delta uploads are two DEFLATE streams (`changes.py`).

**Coding takes 2.4 to 2.5 times less CPU at 100 peers. The aim of at most 5% more bytes is missed:
the mean upload grew by 11 to 12%.** `tally/` also grew, from 1,175 to 1,490 lines.

## Result in real peers

`keyboard`, 100 peers, seed 3, three alternating pairs on a shared host with a load of 65 to 350.
ANS is commit 565ca6f; the other column adds only the codec of c82a699. Coding is thread CPU time
around the calls, mean per peer. Rounds 3 to 5 unless noted. Not run at more than 100 peers.

| | ANS | batched |
| --- | --- | --- |
| coding, ms | 22.4, 22.7, 25.6 | 9.0, 9.0, 10.6 |
| of which, in the first pair: encoding votes | 10.0 | 4.2 |
| decoding and counting slices | 5.7 | 2.2 |
| decoding labels | 3.7 | 0.7 |
| delta uploads | 1.4 | 0.4 |
| parity (unchanged) | 1.0 | 1.0 |
| task inputs and outputs | 0.6 | 0.4 |
| the harness's CPU per peer, ms | 68 to 76 | 51 to 57 |
| p99, s | 1.62 to 2.02 | 1.38 to 1.78 |
| mean upload, KB | 60.8 | 67.6 |
| upload of a thin peer in round 5, KB | 7.4 | 5.1 |
| mean peak PSS, MB | 38.2 | 36.1 |
| round 1: coding, ms | 24, 27, 27 | 17, 17, 19 |
| round 1: mean upload, KB | 139 | 144 |
| round 1: p99, s | 2.80, 2.94, 2.81 | 2.87, 2.93, 3.34 |

## Other votes

Bytes, ANS → batched: 1,000 peers, seed 1, mean of 125 votes. The number after a workload is the
round. "Text" is the count model of `keyboard` with 125 voters, on 1.45 million words of the
docstrings of NumPy, SciPy and scikit-learn. `benchmarks/codec.py` prints the sizes of the
workloads' votes and labels; the other scripts were not kept.

| | vote, 48 slices | labels | delta upload | CPU ratio |
| --- | --- | --- | --- | --- |
| keyboard 1 | 21,868 → 22,540 | 55,436 → 57,555 | | 2.1 |
| keyboard 2 | 14,823 → 16,883 | 10,066 → 11,769 | 8,751 → 8,077 | |
| keyboard 5 | 16,241 → 18,721 | 4,717 → 5,545 | 5,890 → 3,874 | 2.3 |
| text 1 | 29,132 → 30,080 | 38,017 → 41,307 | | 1.8 |
| text 5 | 29,232 → 29,940 | 6,812 → 7,278 | 9,200 → 5,839 | 2.4 |
| trained 1 | 41,661 → 43,324 | 34,609 → 36,292 | | 1.7 |
| trained 5 | 6,932 → 6,901 | 99 → 119 | larger than the vote | 2.5 |
| random 5 | 93,808 → 93,808 | 88,816 → 90,469 | packed | 1.7 |

The CPU ratio is an estimate for 1,000 peers: 16 processes take turns at each operation, without
page faults, and each operation is weighted by its calls per peer. It is below the ratio at 100
peers because partial tallies, which gained little, occur only with several cells.

## Roofline

A vote is 200 KB, and one pass over it takes 10 to 40 microseconds, so compiled code would need
about 0.2 ms. In NumPy, a vote takes two sorts and some 100 operations on 20,000 to 50,000 elements:
1.4 ms in a warm process. In a real peer under load, a source line costs about 8 microseconds even
on small arrays, and a page fault 2 to 4. The profile by line is flat: no line has more than a tenth.
**A cold call costs by the number of distinct operations and of fresh pages**, not by arithmetic.

## Each change by itself

Single runs at 100 peers, in this order, so differences under 15% are noise. ANS took 21 to 27 ms.

| change | effect, ms per peer |
| --- | --- |
| One batch for all slices, runs in place of ANS, dense votes at the holder | Only 1.2 times faster than ANS with evicted caches: 2.2 MB of temporary arrays caused 550 page faults per vote |
| Counting without dense votes; flags from `2^stop - 2^start`; sorting only the changed labels | 21 → 14; counting 5.4 → 2.9 |
| 32-bit widths and offsets, in-place operations, early release of arrays | 400 → 60 page faults per peer in encoding, and 970 → 400 in round 1; encoding 6.1 → 5.2 |
| DEFLATE for labels | 2.2 → 0.7, for 0.5 KB. The streams took 0.3 ms warm, and 7 times as long in a peer. |
| DEFLATE for delta uploads | 1.4 → 0.4, for 1.2 KB per thin peer: the streams took 2,658 bytes |

Bytes per vote without each part of the model (mean of 42 votes):

| | keyboard 2 | keyboard 5 | text 5 | trained 2 | trained 5 |
| --- | --- | --- | --- | --- | --- |
| **chosen** | 15,601 | 17,597 | 29,905 | 6,864 | 7,361 |
| probes not sorted | 20,735 | 22,495 | 35,911 | 6,864 | 7,363 |
| probes sorted by class, not by rank | 15,851 | 17,867 | 30,154 | 6,863 | 7,359 |
| no repeats | 18,202 | 19,956 | 33,190 | 6,864 | 7,361 |
| never a dictionary | 15,601 | 17,597 | 33,211 | 6,864 | 7,361 |
| always a dictionary | 15,767 | 17,856 | 29,840 | 7,484 | 7,364 |
| 32 slices | 14,422 | 16,384 | 27,715 | 6,634 | 7,144 |

## What failed, and what is left

- Wrong guess: that batching alone would give a factor of 4. It removed calls and added page faults.
- Parity from tables built by doubling, 12 shards at a time: a third faster warm, but 10% cold. Reverted.
- A thin voter still encodes its slices, 0.6 ms on average, because they are its durable copy.
- Encoding a holder's partial tallies in one call, and decoding a merge's inputs in one, was not
  built. They take an estimated 1.9 of 9.8 ms at 1,000 peers, of which it might save a third.
- Every coded integer takes at least a bit, where ANS took less for a nearly certain one.

These would recover bytes on `keyboard` 5. They are size estimates, and each adds operations; even
together they leave the vote 4 to 5% above ANS.

| idea | saves, bytes per vote |
| --- | --- |
| the bit length of a rank in 4 bits, not unary | 680 |
| a flag for groups of equal labels that only abstain | 600 |
| repeat flags only within such groups | 250 |
| one length in the header for both streams of a run | 150 |
| Rice or true Exp-Golomb codes, or 2-bit digits, for all streams | 120 at best |

## The first version: ANS

Commit 565ca6f has it: ANS from `constriction`, with probes grouped by their previous label, and a
dictionary without previous labels.

### Sizes

1,000 peers, seed 1, mean of 125 votes, bytes.
The number after a workload is the round.

| | keyboard 1 | keyboard 2 | keyboard 5 | trained 1 | trained 2 | trained 5 | close 5 | random 5 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| vote, 48 slices | 21,868 | 14,823 | 16,241 | 41,661 | 6,626 | 6,932 | 93,808 | 93,808 |
| labels, one payload | 55,436 | 10,066 | 4,717 | 34,609 | 4,157 | 99 | 93,751 | 88,816 |
| labels, 142 payloads | 81,807 | 14,335 | 8,027 | 49,581 | 6,405 | 1,367 | 93,894 | 86,889 |
| labels, no reference | 55,436 | 54,877 | 54,537 | 34,609 | 34,825 | 35,508 | 93,751 | 88,222 |

Labels should be encoded again as one payload before they are distributed.

### What each idea gains

KB per vote in 48 slices; real messages, mean of 42 votes. "Text" checks that the gains are not an
artifact of a generator: the count model of `keyboard`, 125 voters in round 5, on 1.39 million words
of the docstrings of NumPy, SciPy and scikit-learn (18,350 distinct words). The comparison scripts
were not kept.

| | keyboard 2 | keyboard 5 | trained 2 | trained 5 | text |
| --- | --- | --- | --- | --- | --- |
| zstd level 9 on uint16 | 36.6 | 42.3 | 64.1 | 68.1 | 56.0 |
| dictionary, no reference | 23.9 | 28.2 | 43.0 | 47.4 | 36.5 |
| abstain/match/miss symbols, classes of misses | 23.5 | 24.9 | 10.7 | 6.9 | 46.7 |
| **base**: the same, with misses as ranks in the reference | 19.4 | 20.6 | 6.2 | 7.0 | 36.3 |
| base + a dictionary of the misses | 18.3 | 20.0 | 7.2 | 7.4 | 31.0 |
| base + one symbol per group | 17.5 | 18.5 | 6.6 | 7.3 | 35.4 |
| base + repeats within a group | 15.6 | 17.3 | 6.3 | 7.0 | 30.7 |
| base + groups + repeats | 13.7 | 15.3 | 6.7 | 7.4 | 29.8 |
| all three | 14.5 | 16.3 | 7.6 | 7.8 | 28.0 |
| **chosen**: dictionary only if under 40% of the ranks are distinct | 13.7 | 15.3 | 6.8 | 7.4 | 28.0 |

Groups cost `trained` 6 to 10%, because its misses are sampled independently. That is accepted: its
votes are small, and both real learners gain. A threshold of 30% leaves text at 29.4 KB; 50% raises
`trained` 2 to 7.4 KB; 70% raises `keyboard` 5 to 16.1 KB.

Larger slices have larger groups: `keyboard` 5 is 10.9, 13.0, 14.3 and 15.3 KB in 1, 16, 32 and 48 slices.

Rejected on entropy estimates (12 votes of `keyboard` 5, KB; not built):

| idea | with | without | remark |
| --- | --- | --- | --- |
| frequency of the reference label as the context of the outcome | 7.79 | 8.15 | small gain |
| previous outcome in the group as the context | 6.28 | 8.15 | sequential, so not vectorizable; the group symbol gains as much |
| abstention XOR the previous one in the group | 4.34 | 5.74 | a group flag gives 3.86; XOR on matches costs `trained` 50% |
| fixed class prior, count^0.75 + 0.2 | 14.40 | 14.44 | equal to rank bit lengths, but cannot model 2^24 classes |
| Exp-Golomb ranks, no ANS | 15.45 | 14.44 | |
| back-references to any earlier miss | 13.12 | 14.40 | repeats within a group give 11.03 |

Not tried: coding against the voter's own previous vote, which a receiver may lack.

### Time

`keyboard`, one core of an otherwise idle AMD EPYC virtual machine, Python 3.11, warm process;
median and range of 3 runs at commit 33eaaaf, in ms.

| | round 1 | round 5 | aim |
| --- | --- | --- | --- |
| build the codec and encode 48 slices | 5.7 (5.7 to 7.7) | 5.0 (4.9 to 5.3) | 3 |
| decode 125 slices | 12.3 (12.1 to 13.7) | 10.3 (10.2 to 12.0) | 5 |
| decode the labels | 2.6 (2.6 to 2.7) | 1.7 (1.7 to 1.8) | 1.5 |

**All three aims are missed.** The same code varies twofold between runs on a shared host, where the
best figures for round 5 were 3.7, 6.1 and 0.9 ms. Random votes took 12 to 16 ms to encode (commit
86af0a4), because ANS runs before packing wins, and 2 ms to decode 125 slices.

- The ANS calls are about a third of a slice's decoding time; the rest is the overhead of some 40
  NumPy calls. Decoding all slices of a range in one call could remove most of it, in the same format.
- One pass of array operations for all slices took encoding from 8.6 (8.0 to 8.9) to 5.0 ms.
- Replacing `np.unique` and building models from lists took round 1 from 8.1 to 5.7 ms. Replacing
  `np.where` and boolean indexing, in the same commit, gave no measurable gain.
- With 1 to 30 probes, encoding or decoding 4 slices takes 20 to 40 microseconds.

### Portability

`constriction` quantizes floating-point probabilities. It receives integers that already sum to its
precision, so its scale factor is exactly 1. A plain Python coder in the tests produces the same bytes.
The golden payloads also pass with NumPy 2.0.2 and constriction 0.4.1, and with NumPy's AVX2 and
AVX-512 code disabled. ARM, macOS and Python 3.12 or later were not tested.

**constriction 0.5.0 has no wheel for Linux on ARM and no source distribution.** Supporting that
platform needs a build from its repository, or a second coder for the same format.

Two traps: its `Uniform` model panics on a size of 1, with an exception that is not an `Exception`;
and an empty ANS state decodes symbols for ever, so the coder starts at 2^24 and must end there.
