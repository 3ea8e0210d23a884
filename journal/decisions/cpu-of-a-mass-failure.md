# The CPU time of a round with large votes, and of a mass failure

## Problem

With 1,000 peers on 32 cores, a fault-free round of 94 KB votes [needs 163 s of CPU time](mass-faults.md#what-stands-in-the-way). In a trace of `1a01f7e3`, the peers use 22 to 31 cores
for the first 7 s of a round, and up to 900 of them wait for one. The aim here was to halve the cost of each frame, check, handshake and vote; other work lowered their numbers.
**The aim was missed: the changes save 5 to 6% of a fault-free round's CPU time, and about 6% more after a heal.**

## Method

All figures are from 250 real peers on 8 virtual cores of a busy machine (AMD EPYC, Python 3.11.7), unless they name another size.

- A *share* comes from a sampler in each peer, which recorded the Python stack and the program counter on `SIGPROF`, 250 times in each second of CPU time.
- A *gain* comes from one fleet whose peers ran two or four builds, by index. It is the coefficient of a regression of log CPU time on the build, with each peer's packets, bytes and connections as covariates.
  Its standard error is 1.1 to 1.8% for one round. Two separate runs of one build differ by 20%, so they show nothing.

## Where the time goes

| % of the peers' CPU time, with the first change below | `mass_dropout`, round 1 | its round 3 | `partition_heal`, round 2 |
| --- | ---: | ---: | ---: |
| frames received: decryption, dispatch, handlers | 27 | 25 | 18 |
| dials and handshakes | 17 | 18 | 20 |
| checks of timeouts, and paced sending | 16 | 14 | 24 |
| effects and frames sent | 11 | 13 | 10 |
| the loop: system calls and uvloop | 10 | 9 | 7 |
| HTTP, with the vote's encoding | 6 | 5 | 5 |
| commits | 5 | 7 | 6 |
| transfer monitor | 3 | 3 | 5 |
| `gc.collect` | 0 | 3 | 1 |

In the last column all peers also had the second change, and half of them the later ones. The interpreter has 67% of the samples, system calls 11%, `cryptography` 7% and NumPy 3 to 5%. No line of the project has over 3%.

**The floor is cache misses, not instructions.** A received fragment makes 75 Python calls and takes 0.32 ms (median, traced, 1,000 peers), which is 4 µs for each call. A check of timeouts makes about 380 calls, and takes 1 to 1.5 ms.
A full collection takes 3 ms for 4,000 objects. Thirty processes share each core, and each has its own copy of the interpreter's objects, so every wake-up starts cold. The machine has no hardware counters that could confirm the misses.
So the cost follows the numbers of events:

| event | CPU time, both sides |
| --- | --- |
| a frame | 0.7 ms (traced) |
| a connection | about 2.4 ms (its share in one run, and the count of another); the Noise messages alone take 0.5 ms warm |
| a check of timeouts | 1 to 1.5 ms |
| a commit | 1 ms |

## Each change by itself

| change | gain |
| --- | --- |
| An incompressible vote is not delta-coded, and all slices are packed and unpacked at once | **2.9, 3.4, 5.2 and 4.2%** of four fault-free rounds. Warm, encoding takes 0.9 ms instead of 3 to 4, and a delegate's decoding 0.2 instead of 0.5. |
| `SO_RCVLOWAT` while over three segments of a record are missing; the transfer monitor replaces the timer of each incomplete frame | **About 1.6%**: reads, marks and the loop take 14.0% of the other CPU time, against 15.8% without a mark (six rounds). |
| Decoded members and a cell's order of leaders are cached; the status check computes no redundancy while its pings are paused | With the next row, **3.2% of a partitioned round and 5.8% of a healed one**, whose checks take 23% less (not adjusted for the peers' roles). Member lookups fall from 3.2 to 0.5% of the samples, the leaders from 0.8 to 0, and the status check from 0.9 to 0.5. No gain shows in a fault-free round. |
| Parsed addresses are cached; the collector's first threshold is 5,000 objects | Parsing falls from 0.6 to 0.2% of the samples. A round had three or four young collections of 0.4 ms, which is 1%. In the totals, the gain of 0.9% is within the error. |

**The bound changes no payload.** The mode of a slice is part of the format, since several peers must compute the same parity. `is_delta_longer` sorts each slice's misses, and counts only the bits that their ranks need with the best parameter.
A rank that occurs twice may be in the dictionary, so it counts as 0. For the votes of `mass_dropout` that gives about 15.5 bits a probe (calculated), against 15 packed. Only if every slice is that long is the coding skipped.
A rule of cluster version 8, such as a limit on the misses, would have been cheaper. But a first round has only misses, and Zipf-distributed ones compress to half.

## Failures and wrong guesses

| idea | result |
| --- | --- |
| I expected 10% from `SO_RCVLOWAT`, since an upload arrives in 65 segments | A peer that waits for a core reads several segments at once anyway, and uvloop builds a socket object for each `setsockopt`. With a mark from one missing segment on, the share was 15.1%; from six on, 14.5%. |
| A trace of 1,000 peers showed 15 to 35 ms for a submit, so I expected 10% from the bound | It gave 4% with 250. That interval also has the parity, its tables and the choice of delegates. The gain with 1,000 peers was not measured. |
| The bound in blocks of 8,000 probes, against page faults | 0.65% of the samples against 0.63%. Reverted. |
| Parsing each remote key once in a handshake; skipping an empty list of messages | Under 0.2%, and nothing. Reverted. |
| `SCHED_BATCH`, so that a wake-up preempts no other peer | 1.9, 1.6, 2.0 and -0.3%. Not kept: it changes every wake-up's latency. |
| Huge pages for the heap (`MADV_COLLAPSE`) | 2.3 to 3.3%, for 7% more at the start and 0.5 MB. It agrees with [the earlier try](after-the-table.md#tried-or-estimated-and-not-built), and was not kept either. |
| Skipping the idle maintenance components in most checks | Not built. They are a sixth of a check's calls, so 1 to 3% (calculated), and their work would start up to 2 s later. |
| One check for all failures of unwatched peers within 0.2 s | Not built. Failed connections cause 14 of a partitioned round's 52 checks, so about 4%, or 0.2 s; the delay would cost as much. |
| Group commits | They exist: a round has 8 to 10 commits, not one for each fragment. |

## What stands in the way

- **The profile is flat.** A frame passes through about 35 calls before its handler, and 45 on its way out. Each is an authorization, a bound or a measurement that a bug has called for.
- **A heal opens each cut connection again**: 14,000 handshakes for 250 peers, with no pair repeated (`8e2c725d`). They are 31% of the CPU time from the heal to the admissions, during which the cores are saturated (`84d34d35`).
  A third of their cost is in `cryptography`. Resuming a session would save that, but needs a second handshake protocol. The previous round's fold takes a further 8% of that time.
- **Every check runs every component**, 20 to 160 times in a round with a fault. A component's timeouts depend on the state of others, so none can be skipped without a record of those dependencies.
