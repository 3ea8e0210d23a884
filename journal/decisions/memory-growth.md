# Memory that grew with each round

## Problem

The mean PSS of 20 peers rose by 3 KB a round, unexplained (runtime-cost.md). The leak test, which allowed
900 allocations in 60 rounds, failed once in CI with 955.

All runs were on a machine with a load average of 40 to 590, so their times are diagnostics. The tools were
`tracemalloc`, `sys.getallocatedblocks`, `mallinfo2` and `sqlite3_memory_used`, inside real peers.

## What grew or varied

| source | size | change |
| --- | --- | --- |
| Key index: an array and an integer for each decision, label and admission row | 8 blocks and 550 bytes a round, for ever | Runs of consecutive numbers |
| `History`: the final height of each round | 1 block and 40 bytes a round, for ever | Computed from the aborts |
| `FramesInTransit` kept delivered frames | 0.9 entries a round, up to 256 on each connection | Forgets them: 13 entries at round 400, not 379 |
| `Connection.execute` leaves a weak reference to its cursor, and prunes after 200 | a sawtooth of 400 blocks | Two reused cursors |
| One pending `gc.collect` timer for each round of the last 0.8 s | about 80 blocks in the test | One timer |
| Four LRU caches gain a registry, partition, layout and task graph at each rebalance | a few hundred blocks | Bounded; the test empties them |
| The interpreter's type cache holds the temporary attribute name that NumPy creates in `cumsum` | 0.3 to 0.7 blocks a round at first, almost none after 1,500 rounds | Bounded; the test empties it |
| NumPy's cache of buffers under 1 KB | 205 KB at round 50, 275 KB at round 1,000 | Bounded |
| SQLite's page caches | 445 KB from round 50 | Bounded |
| Free heap | 0.7 KB a round | None; see below |

The key index used 360 of the test's 900 blocks. The cursors, the timers and the caches can add the rest. An
uplink correction rebalances 2 to 4 s after the start, which is the measured interval on a fast machine.

## Free heap

Wrong guess: the objects above are the 3 KB. Removing them changed the slope of anonymous memory little.
`benchmarks/endurance.py` with a sampling hook, which adds 0.9 MB; mean anonymous MB of 20 peers, one run each:

| round | 100 | 200 | 300 | 500 | page faults a round | CPU ms a round, rounds 50 to 150 |
| --- | --- | --- | --- | --- | --- | --- |
| `trained` (sampled in the process) | 36.94 | 37.06 | 37.11 | 37.35 | 75 | 25.5 |
| its votes always drawn around the labels of round 5 | 36.98 | 37.08 | 36.98 | 37.07 | 80 | 25.7 |
| `trained`, and `malloc_trim` after each collection | 36.01 | 36.24 | 36.28 | 36.43 | 440 | 27.5 |

The last two columns are from three runs at the same time. The first row reached 37.74 MB at round 1,000; from
round 100, used heap had gained 0.19 MB and free heap 0.54 MB.

So the growth follows the input. `trained` moves 0.08% of the probes to a uniformly random class in each round,
so its labels have ever more distinct classes. Probably the codecs' temporary arrays grow with them; that was not
traced. `malloc_trim` saves 0.9 MB for 2 ms a round and leaves the slope, so it is not used.

PSS also moves by 0.5 MB when other processes map or release the same libraries, and so the benchmark now
reports anonymous memory too. The old code, measured again, grew by 1.9 KB a round from round 50 to 375, not 3.

Three real peers with `trained` votes gained 7 to 15 blocks from round 2,000 to round 4,000. Their heaps had 4
to 21 MB free from round 200 on, without a trend, and the largest peer took 55 MB. In the simulator, with two of
16 peers away for 3 rounds in 10, the objects reachable from a `Peer` gained 2 bytes a round over 800 rounds.

## The leak test

It now allows less than one block a round over 300 rounds, and samples between callbacks of the event loop. It
empties only LRU caches of at most 8 entries, so a larger one still counts as a leak.

| case | growth of each peer, in blocks; the limit is 299 |
| --- | --- |
| no leak: 120 runs on two cores, all passed | median 30; the largest of 360 were 66, 77 and 137 |
| one `object()` a round | 313 to 367, failed |
| an unbounded `functools.cache` by height | 421 to 445, failed |
| an LRU cache of 1,000 entries by height | 758 to 770, failed |
| a list of all decisions | 3,250 to 3,272, failed |
| one file descriptor a round | 299 or 300 descriptors, failed |

It counts allocations, so it cannot see a single buffer that grows. The benchmark does.
