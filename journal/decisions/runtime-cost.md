# CPU and memory of the runtime

## Problem

At 1,000 processes a peer took 61 to 73 ms of CPU a round and 48 MB, against targets of 50 ms and
45 MB. About 19 ms were HTTP, the event loop, commits and ticks ([speed.md](speed.md)).

All figures are from a 32-core AMD EPYC virtual machine with a load average of 10 to 500 from other
work, Python 3.11.7 and SQLite 3.40. CPU times there vary by 10% between runs. *Paired* means that two
clusters of 60 peers ran `keyboard` at the same time, with timers around the main functions; the
figure is the mean for one peer and round.

## Profile

The first guess was copies of the 200 KB bodies and page faults. It was wrong: `memmove` is 0.8% of
the samples of `perf`, a round has 110 page faults, and parsing and hashing a vote takes 0.35 ms. The
interpreter is 49%, the kernel 16% and NumPy 15%. A peer wakes about 110 times a round, and each time
it runs a little Python on cold caches. So only fewer wake-ups and fewer layers help.

| part, paired, after the changes | ms | calls |
| --- | --- | --- |
| Event loop: system calls, wake-ups, uvloop | 6.3 | 107 wake-ups |
| Commits, in their thread | 6.0 | 7 |
| HTTP: parser, handlers, vote and record | 4.0 | 4 requests |
| Collecting effects and timers, in the driver | 2.7 | 44 |
| `gc.collect` | 1.4 | 1 |

At 1,000 peers on the overloaded machine, with rounds of 9 s, there were 162 wake-ups, 22 ticks and
12 commits: the protocol's timers make a slow round cost more CPU.

## HTTP server

A minimal server of each kind, with the peer's other libraries imported, answers a round's four
requests at intervals of 0.1 s. CPU is from three alternating runs of eight rounds.

| server | CPU ms a round | anonymous MiB | CPU ms to start |
| --- | --- | --- | --- |
| aiohttp 3.14 | 3.4, 2.8, 3.4 | 33.4 | 333 |
| **uvicorn 0.59 with httptools, plain ASGI** | 2.8, 2.2, 2.6 | 26.5 | 209 |
| the same with Starlette | 2.8, 2.3, 2.6 | 29.2 | 235 |
| uvicorn with h11 | 4.2, 3.8, 4.5 | 26.5 | 223 |
| Granian 3.0, embedded | 3.6, 3.1, 3.7 | 27.7 | 265 |

Starlette would replace about 80 lines for 2.7 MiB. The price of uvicorn is a subclass of its protocol
class, and so an upper bound on its version: httptools has no limit for headers, a disconnect does not
cancel a request, and ASGI cannot close a connection without an answer. If a client disconnects with
pipelined requests outstanding, uvicorn logs an error; the peer is unaffected.

## Each change by itself

| change | gain |
| --- | --- |
| uvicorn for aiohttp | Mean peak PSS 45.1 to 38.3 MB, and 0.9 ms in HTTP and the loop (paired) |
| A queue and a callback for `run_in_executor` and a task | 9.0 to 6.7 ms for seven commits alone; 3.2 ms in the loop, its tasks and the thread (paired) |
| Waiting requests poll every 10 s, not 0.9 s, unless they fetch | 8.7 to 7.2 task steps, 0.15 ms (same pair as the row above) |

Together, `keyboard` at 100 peers, rounds 3 to 6, without timers, alternately:

| | before (`1f01001`) | after (`6c012cd`) |
| --- | --- | --- |
| mean peak PSS, MB | 45.2, 44.8, 45.1 | 38.3, 38.0, 38.7 |
| CPU ms a round | 71, 73, 70 | 63, 68, 72 |
| start-up of all peers, s | 13.5, 10.0, 13.9 | 9.9, 7.8, 11.5 |

The mean peak PSS at 1,000 peers was 38.4 MB (one run). The aim of halving the runtime's CPU was
missed: it fell by about 4 ms of 25. What remains is mostly the price of a wake-up and of an fsync,
and the protocol decides how many there are.

## Tried and not kept

| idea | result |
| --- | --- |
| Commit on the loop's thread | 5.4 against 6.7 ms for seven commits, but a slow disk would block pings and the API |
| A WAL that is written once in advance, so that an fsync changes no metadata | 1.0 to 1.3 ms less, only until the WAL is first reused, after about 25 rounds; it costs 4 MB of writes at each start |
| A checkpoint every 100 or 250 pages | 0.5 ms less, but two more fsyncs inside a commit every few rounds |
| Pages of 8 or 16 KiB; the `unix-excl` VFS | No gain, or a loss |
| `gc.collect` every fourth round | 0.8 ms less and 1.6 MB more (paired, twice) |
| `SO_RCVLOWAT` for a partial record | 42 reads for 51, but `setsockopt` costs what they save (paired) |
| Transparent huge pages, by `MADV_COLLAPSE` or by glibc's tunable | Within 2.5% either way; the tunable adds 2 MB |
| Debian's optimized build of the interpreter | 2 to 5% less (paired, twice); it is the user's choice |

## Many rounds

`benchmarks/endurance.py` on `6c012cd`, one run: the mean PSS of 20 peers was 37.5, 37.9, 38.6 and
39.0 MB at rounds 50, 100, 300 and 500. [memory-growth.md](memory-growth.md) explains
that growth. Votes, fragments and closed sets stay at 1.75 MB from round 150. The
file grows by 4 KB a round, of which 3.5 KB are labels and decisions.

The peer that missed 500 rounds was ready after 4.3 s and 132 KB, its own start included. Reading all
missed labels took 109 s, because each round is one request and one round trip.

Reading tallies is what raises the peak: each height stays loaded for its lease of 20 s. With 20 peers
and 60 rounds, the harness's final re-read gave a mean peak of 51.4 MB, and 38.2 MB when only three
finished heights were kept (one run each).
