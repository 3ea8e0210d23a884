# Counting in bounded steps, as the votes arrive

## The problem

With 5 to 7 servers a vote has one slice, so one holder counted a whole round in one call, after the
last vote. With 24,000 sparse votes that took 101 s and 10.6 GB. The server stopped answering, its
substitutes began the same count, and a tally read repeated it on every server.

## The design

- **Steps.** A long computation is a generator that yields an estimate of each step's CPU time
  (`tally/steps.py`). The estimates come from sizes, so the protocol still reads no clock and a seed
  replays. `WorkQueue` starts no further step after 10 ms in one event. Small work therefore runs
  inside the event that submits it, and the round of 1,000 peers gains no hop through a timer.
- **Pages.** A tally is a tuple of CSR pages of at most 2^18 entries. Merging, labels, the digest,
  encoding and transfer each take one page in a step.
- **One accumulator.** Added tallies wait until they have as many entries as the sum, and are then
  merged into it page by page. COUNT, MERGE and SUM all use it.
- **Count on arrival, subtract at the close.** A holder counts fragments as they come, 25 ms at a
  time, and so does the slice's standby. When the closed set is known, it subtracts the votes that
  were not admitted. So the count depends on neither the cell's log nor its leader.
- **Fragments stay on the disk.** Memory has their index and 8 MB of rows.
- **With one slice, every fragment is the vote.** Any holder rebuilds and verifies it locally. Before,
  a substitute requested each vote from another holder, which fetched four more fragments for it.

## Roofline

A `keyboard` vote is 9.4 KB, with 9,500 classes that differ from the previous labels. CPU time on a
shared AMD EPYC with AVX-512, NumPy 2.4:

| step | cost | for one vote |
| --- | --- | --- |
| decoding its streams, alone | 60 to 80 ns for each class | 0.55 to 0.77 ms |
| sorting its 32-bit keys | 2.6 ns for each | 0.03 ms |
| sorting 64-bit entries in a merge | 4.6 ns for each | about 0.05 ms |
| **all, in steps, at 24,000 votes** | | **0.75 ms** |

So the count is within about a fifth of its decoder, whose profile is flat: no line has 5% of the
time. Only a cheaper vote format or more cores would help. Adding plain 100 KB votes to a dense table
of 3.2 GB took 0.6 ms on another machine, without any decoding.

## Results

`python -m benchmarks.counting`, one run, CPU time on a shared machine:

| votes | method | CPU, s | after the close, s | longest call, ms | peak memory, MB | tally, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | one call | 0.71 | 0.71 | 707 | 150 | 19 |
| 1,000 | steps | 0.82 | 0.08 | 24 | 72 | 19 |
| 24,000 | one call | 17.9 | 17.9 | 17,941 | 2,882 | 225 |
| 24,000 | steps | 17.9 | 0.93 | 33 | 490 | 225 |

On real processes, 7 servers and 4,000 phones with 2,407 sparse votes (10.8 million entries) in one
height, on a loaded machine and in one run: the decision followed the last vote after 1.7 s, the
largest server peaked at 419 MB, and a read of 250 rows from the stored sum took 0.02 s. The labels
and the rows equalled an independent count. 40,000 phones have not run.

## What was tried

| attempt | ms a vote | why |
| --- | --- | --- |
| A tally for each 16 votes, merged by a stable `argsort` | 0.75 + 1.0 for the merge | Timsort takes one pass for each doubling of the runs. |
| The same, with (row, class, count) packed in 64 bits and one vectorized sort | 1.0 + 0.3 | Each small tally still visits all 50,000 rows, and few of its entries coincide. |
| A tally for each 44 votes | 1.1 in all | The longest call was 55 to 67 ms. An eighth went to one `searchsorted` with unordered keys. |
| Decode 10 ms at a time into a buffer of raw keys, and sort a million at once | 0.75 in all | Kept. Small steps no longer mean small sorts. |

I guessed that page faults of the temporary arrays were the cost. Raising malloc's trim and mmap
thresholds removed most of the faults, and changed nothing at 16 votes a step or more.

## What is still not bounded

- A peer that restarts indexes the fragments of the open height in one call. A request for an old
  height's fragments does the same, unless a count has indexed them in steps.
- A delegate keeps the votes that it has dispersed until the height ends, and the index of the
  fragments has an entry for each vote. Only checkpoints bound these.
- One vote is the smallest step, and one row the smallest page.
- With one slice, one server does all counting, about 1,300 votes a second. A million phones need
  worker processes, or several cells.
