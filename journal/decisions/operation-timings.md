# Commands, restarts and catch-up

## Problem

Only rounds had been timed. `benchmarks/operation_timings.py` now times each command and client call at 50,000 and 500,000
probes, a restart, and a phone (256/1,000 kbit/s, 150 ms round trip) that has missed 1,000 rounds.
[Performance](../../docs/performance.md) has the current figures. The machine had 32 cores and a load of 20 to 60 from other work,
so a command's time varies by about 30%; the catch-up is bound by the link, and does not.

No call is more than about linear in the probes. Two gaps were large.

## Old labels

Each missed round was one request. A round's delta is 4 KB, or 0.035 s on that link, so the round trip was four fifths of the time. Every
sixteenth round also came as its stored keyframe of 60 KB, although the requester had the round before it.

| phone that missed 1,000 rounds, one run each | `f8d2ba2` | before | with pages |
| --- | --- | --- | --- |
| from its start until it is ready | 5.4 s | 4.5 s | 4.4 s |
| one old round | 1.8 s | 1.5 s | 1.5 s |
| then 100 rounds, newest first | 87 s | 85 s | 85 s |
| then all rounds, oldest first; 900 are missing | 201 s | 218 s | 63 s |

A reply now has up to 16 consecutive rounds, all as deltas, within 64 KB for a client and within a repair transfer's 16 KB in the
background. The two parts were not measured apart. The link's floor is about 32 s; the rest is a round trip and the decoding for each
page, which nothing overlaps.

At first every read fetched a page, so a phone that wanted one round paid for 16; the test of on-demand fetching caught that. A peer now
reads ahead only after its client has read the previous round. That adds one request to the figure above.

**Reading newest first is still slow**, because each round lacks its base, and comes as a keyframe. No command or learner reads in that order.

| option | why it was not built |
| --- | --- |
| Code a round against the next one | A third form on the wire. It would take about 20 s for those 100 rounds (calculated). |
| Fetch from the last keyframe on | When the probes change in every round, a delta is as large as a keyframe, so one read would cost up to 16. |

## Commands

A command took 0.3 s, but 2.3 s of CPU: NumPy's BLAS starts a thread for each core, and they spin. Only the peer had turned that off.
Now every command does, but for `learn` and `demo`. Importing `tallynet round`, median of 15 alternating runs:

| | wall ms | CPU ms |
| --- | --- | --- |
| before | 326 | 2,309 |
| no collection during the imports, then `gc.freeze` | 270 | 2,358 |
| one BLAS thread | 285 | 280 |
| both | 245 | 244 |

Compile the bytecode of both builds before comparing them. The first runs of `f8d2ba2`, such as the column above, had none, which added
about 0.07 s to each command and 0.1 s to a restart. With it, that release needs 1.1 s to be ready, and this one 0.55 s; the cause
of the difference was not traced.

## Left as it is

- **A restart** takes about 0.5 s, of which 0.3 s are imports: NumPy 0.09, tallynet's modules 0.08, and no other package above 0.02. A phone needs
  2.5 round trips more. A database of 1,000 rounds adds under 0.1 s.
- **A client call** opens a connection and has the peer prove its token. That adds 1.2 ms to each call against `f8d2ba2`, and 0.5 s to an audit
  of a chain of 1,000 decisions.
