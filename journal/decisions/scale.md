# Scale: simulating 40,000 peers, and what grows with N

The target is a fleet of 40,000, where mean bytes are at most 1.5 times and the p99 at most 2 times
those at 1,000, with at most 400 connections on any peer. That many processes cannot be started, and
the fault simulator has neither bandwidth nor CPU time. `tallynet simulate-fleet` fills the gap;
docs/sizing.md has its model and its current figures.

All runs here had one core of a 32-core AMD EPYC machine whose load average was between 7 and 1,000.
Up to "What grows with N", the protocol was that of `a8ac6f0`, or of up to three commits before it.
"The fixes" has what was done about those findings, and the results of `ee7dcf7`.

## Design

| question | options | choice |
| --- | --- | --- |
| CPU time | a table of costs per message; timing the real code | Timing. A table knows only the costs that its author expects, and the aim was to find the others. The price is that a run with `--cpu-scale` above 0 does not replay, and depends on the host's load. |
| vote size | fewer probes with scaled payloads; full votes from a pool | A pool. Chunking, pacing and batching all look at payload lengths, and the profile showed that events cost more than probes. Scaling was not built. |
| repeated work | edit the protocol; patch its pure functions | Patches (`sharing.py`). Without them, each of N peers would hash the genesis, 4.4 ms at 40,000, and keep its own codec tables. |
| process | the fault simulator's `Process`; a new one | New. `Process` has no busy time, and draws its delays at random. `Scheduler` and `Storage` are reused. |
| votes | a statistical imitation; the count model on the synthetic corpus | The count model. The layers keep `simulation` from importing `learning`, so the command passes the generator in. |

The runtime's constants are rounded from journal/decisions/transport.md (19 to 22 µs for a frame each way in
a burst, 56 to 72 µs alone, 0.75 ms for a connection) and journal/decisions/storage.md (0.31 to 0.46 ms for a
commit). The 1 ms of an HTTP request and the 5 ms of an fsync are assumptions. No constant was
fitted to the real runs.

## Calibration

The first run at 100 peers was within 10% of the real one in every figure. At 1,000 peers the bytes
agree and the times do not, because the real processes share 32 cores. To see how much that
explains, a throwaway patch made all simulated peers share 32 cores, first come first served, with
the CPU scale set to reach the real CPU time:

| 1,000 peers, steady state | real, `a8ac6f0` | own cores (simulated) | 32 shared cores (simulated) |
| --- | --- | --- | --- |
| CPU per peer | 61–73 ms | 27 ms | 64 ms |
| p99 time to labels | 3.43–3.97 s | 1.99 s | 2.68 s |
| p99 time to acknowledgement | 2.4–2.7 s | 1.24 s | 1.76 s |

Sharing explains 0.7 s of a gap of 1.4 to 2.0 s. The real driver's submit delay was another 0.35 to
0.40 s in the baseline run. The remaining 0.4 to 0.9 s are unexplained; the emulator and the driver
also use those cores. So the times of a large fleet are best read as a lower bound.

## The cost of a run

| change; 4,100 peers, start-up and round 1, pool of 64, one run each | CPU time | memory |
| --- | --- | --- |
| one heap of all events | 54 s | 1.58 GB |
| **buckets of 0.5 ms in front of the heap** | 48 s | 1.58 GB |
| also `PYTHONMALLOC=malloc` with transparent huge pages | 46 s | 1.69 GB |

The load fell during these three runs, so the gains are upper bounds. The remaining profile is flat:
30% message handling in `Peer`, of which 12 points are the tally codec, 7% timeouts, and 5% one
garbage collection per round.

| run | CPU time | peak memory |
| --- | --- | --- |
| 1,000 peers, three rounds, the last with a loss | 93 s | 1.2 GB |
| 4,000 peers, the same, pool of 512, one heap | 232 s | 2.1 GB |
| 10,000 peers, two rounds | 715 s | 5.9 GB |
| 40,000 peers, start-up and round 1, one heap | 1,265 s | 19.3 GB |

**The goal of 25 minutes for 40,000 peers holds for one round only.** Under a load average of 300 or
more, 10,000 peers took 2.4 times what the 4,100-peer run predicted, and the simulated CPU time per
peer rose from 39 to 65 ms. How much of that is the load and how much the larger heap is not known.

**What failed.** A three-round run of 40,000 peers had finished round 1, and a run with the loss
had just begun, when other work exhausted the machine's memory and both processes were killed.
A report is printed only after each round, and there are no checkpoints. Both were started again,
with a pool of 512, and were too slow under the same load to give a result.

## Other losses

A loss in round 1 (`--rounds 0 --lose 30 --vote-pool 512`) costs more than one in the steady state,
since votes and labels are larger and the loss hits while votes are still being dispersed.

| run (simulated) | participants | aborts | labels, p50 / p99 | upload, mean / worst | connections, worst |
| --- | --- | --- | --- | --- | --- |
| 1,000 peers, loss in round 1 | 998 | 0 | 10.07 / 11.63 s | 241 / 1,300 KB | 251 |
| 10,000 peers, loss in round 1 | 9,990 | 0 | 16.34 / **17.75 s** | 279 / 1,594 KB | 382 |
| 1,000 peers, steady state, `--silent`, pool of 250 | 1,000 | 0 | 18.54 / **18.59 s** | 126 / 604 KB | 251 |

The target for a 30% loss is 15 s, which the bold figures miss. Killed processes reset their
connections, so tests with SIGKILL show the fast case: 4.21 s at 1,000 peers. Phones that lose their
signal send nothing, and take 14 s more. Which timeouts add up to that has not been traced.

## What grows with N

Times are the median CPU time of 5 direct calls (3 for `_list_own_slots`), and memory is from
`tracemalloc`, with the `mobile` mix.

| finding | 1,000 | 40,000 | proposed fix |
| --- | --- | --- | --- |
| 1. The proposer has a connection to each cell's leader, besides those of its own cell and tasks. The most on any peer (simulated), of which 250 would be leaders: | 174 | **427** | Send reports and directives through one leader in 16, and exempt the proposer from being a delegate. |
| 2. The layout is unstable. With 1% of the peers absent, the share of peers in another cell, with another relay parent, and of new task edges: | 2%, 67%, 67% | 80%, 92%, 97% | `_deal_peers` cuts one sorted list into as many runs as there are cells, and the tree and the workers are positions in a list. Change the cell count with hysteresis, and assign cells, parents and workers by consistent hashing. |
| 3. Any change of the reachable set rebuilds the layout on every peer, in `_apply_decisions`, before the labels are served: | 1.9 ms, 0.13 MB | 198 ms, 7.6 MB | Serve the labels first. Rank with NumPy, and build only the peer's own cell. `lru_cache` keeps 4 layouts; keep 2. |
| 4. A new layout also enumerates every task, to find this peer's (`_tasks_by_owner`): | 1.0 ms, 0.11 MB | 55 ms, 4.0 MB | Invert the owner function: a slot gives the COUNT task, and a position among the strong peers gives the others. |
| 5. A decision has two bitmaps and 9 B per cell. It goes to every peer in every round, 6 times from each inner node, and stays on disk for ever: | 438 B | 12,370 B | Encode `participants` and `reachable` as the shorter of the set and its complement, and `reachable` against `participants`. Replace the coverages with a hash. |
| 6. Every peer holds the whole registry: the genesis on disk, and decoded: | 73 KB, 0.4 MB | 3.0 MB, 15.7 MB | Columns in NumPy arrays, and addresses read from disk when dialling. |
| 7. One corrected uplink rebuilds the registry and its cohorts, and then the layout, on every peer: | 0.2 ms | 23 ms, plus 3 and 4 | Apply corrections once in 16 heights. |
| 8. After a 30% loss, repair keeps a time for each absent peer, and scans them every 30 s: | 0.08 ms, 0.02 MB | 5 ms, 0.9 MB | Keep a few (time, bitmap) samples. |
| 9. Repair then searches every slot of every cell for those that it keeps, per retained round (`_list_own_slots`): | 1.9 ms | 116 ms | Compute the positions in NumPy, or choose keepers within the cell. |
| 10. `TaskRequest` and `RelayRequest` carry the fleet's unreachable set. After a 30% loss, with about one `TaskRequest` per peer: | 127 B | 5,003 B | Send only the members of the cells or the subtree concerned, as `RestoreRequest` does. |
| 11. The proposer checks all cells after each closing report, which is quadratic in cells. One check: | 0.07 ms | 1.9 ms | Keep the union of the unreachable sets, and check leaders on ticks only. 250 checks are 0.47 s (calculated); reports that arrive together share one. |
| 12. `PeerSet` operations copy the whole bitmap: one membership test, and decoding a list of N / 25 indices, which is quadratic: | 0.1 µs, 5 µs | 0.5 µs, 470 µs | Build through a `bytearray`. It is small today. |
| 13. A round's record lists every participant: | 0.1 ms, 4 KB | 4.4 ms, 229 KB | Make the list optional in the API. |

Findings 2 to 4 matter most, and the simulated rounds without a loss do not show them: there the
reachable set never changes. In a real fleet of 40,000 it changes in every round. Each peer then
pays 253 ms for findings 3 and 4, five times the CPU budget of a round, and opens most of its
connections again. Findings 3, 4 and 6 hold 27 MB for one layout.

Per peer, the traffic that grows is the decision and, once, the step from 96 to 128 holders:

| KB per peer in round 1 (simulated) | 4,000 | 10,000 | 40,000 |
| --- | --- | --- | --- |
| fragments | 68.3 | 74.1 | 74.5 |
| labels and decision | 61.7 | 62.7 | 72.6 |
| uploads to delegates | 21.7 | 22.8 | 22.8 |
| partial tallies | 10.6 | 10.4 | 10.5 |
| receipts and cell log | 4.0 | 4.9 | 5.0 |

The partial tallies are understated at 10,000 and 40,000, where a merge covers up to 5,120 voters
and the pool has 2,048 votes, and at 4,000, where the pool had 512.

## The fixes

### A stable layout (findings 2 to 4, and 7)

| option | why, or why not |
| --- | --- |
| consistent hashing of cells, parents and workers | Hashed cells differ in size and in their share of fast peers, which the erasure code's margin depends on. Not built. |
| keep the whole layout until enough has changed | A dead leader or relay would cost a timeout, and a dead holder a restored slice, in every round until then. Not built. |
| cells from the registry alone | With 30% absent, cells would have 70 holders, and a cell that lost its majority would stay without one after the abort. Not built. |
| **a partition that changes rarely, and swaps on top of it** | Chosen. No unreachable peer has a role, and all others keep theirs. |

`partition.py` ranks the peers and assigns the cells. `layout.py` swaps each unreachable worker, relay
or holder with the next reachable peer of the order. `rebalance.py` says when a new partition is due.

- **The decision records the rebalance.** A rule over the history would need every past partition to
  evaluate its per-cell condition, at each start of a peer. A flag also keeps the policy out of the
  disk format.
- **Cells refill, with thin peers if need be.** The first plan let a cell shrink by 1/12 or 1/16 with the
  same slice count. For 96 holders, 1/16 makes a fatal 30% loss about 20 times likelier (calculated).
  A cell now shrinks only without any replacement, and by at most 1/24.
- **The proposer withholds corrected rates** until the partition is N / 2,500 heights old, or 5% of the
  peers have changed. Voters repeat them anyway, so nothing is queued. Up to 2,500 peers nothing waits.

Median CPU time of 7 direct calls, on the `mobile` mix. "Before" is `a6f7f63` and "after" `31b2e67`, run
side by side on a busy machine. The shares compare two heights that each lack a random 1% of the peers.

| change | figure | 1,000, before | after | 40,000, before | after |
| --- | --- | ---: | ---: | ---: | ---: |
| partition and swaps | peers in another cell | 4.3% | 0 | 13.8% | 0 |
| | new relay edges | 28.9% | 0.2% | 92.8% | 1.7% |
| | new task edges | 50.6% | 1.1% | 96.7% | 2.0% |
| | thin voters with another delegate | 78% | 22% | 97% | 26% |
| NumPy and lazy cells | a height's layout, with the own cell | 3.8 ms | 0.08 ms | 293–416 ms, 7.6 MB | 0.5 ms, 0.5 MB |
| | a partition, only at a rebalance | | 0.2 ms | | 7.4 ms, 0.5 MB |
| inverted owner function | the task graph, with the own tasks | 2.2 ms | 0.09 ms | 58 ms, 4.1 MB | 0.7 ms, 0.1 MB |
| keepers' positions in NumPy (9) | repair's search of one round | 3.2 ms | 1.5 ms | 126 ms | 6.4 ms |
| run lengths in `PeerSet` (5) | a decision, all present | 438 B | 195 B | 12,352 B | 2,357 B |
| | with 1% absent | 438 B | 237 B | 12,352 B | 4,227 B |
| | with 30% absent | 438 B | 439 B | 12,352 B | 12,353 B |
| `bytearray` in `PeerSet` (12) | a changed registry, with its cohorts | 0.4 ms | 0.3 ms | 28 ms | 19 ms |

The 80% of finding 2 needs a change of the cell count, which these two heights did not have. Cohort
strata later added to the cost of a partition (23 ms under a load average of 220), and a new order of
delegates raised their share to 32% and 52%. A restart now applies all registry changes in one step.

### Role collisions

Each cell had consecutive peers of the ranking, so at 1,000 peers the fast holders of four cells all
relayed, and those of the others all merged, leaders included. The tree and the workers now take the
same slots of every cell, and leaders and proposers have slots of their own. Simulated at 1,000 peers,
seeds 0 and 1, `--cpu-scale 0`:

| | before | after |
| --- | --- | --- |
| steady state: worst download; worst connections | 339 and 335 KB; 174 | 307 and 308 KB; 166 |
| steady state: p99; worst upload | 1.75 and 1.80 s; 277 and 279 KB | 1.76 and 1.80 s; 277 and 279 KB |
| 30% lost: p99; worst upload | 4.15 and 4.54 s; 379 and 372 KB | 4.20 and 3.98 s; 499 and 409 KB |

### Results at 40,000 peers (simulated)

The forwarders between cell leaders and the proposer (finding 1), and the new codec, are in these
figures too. docs/sizing.md has the steady state and the loss.

| round 1 | `a6f7f63` | `ee7dcf7` |
| --- | ---: | ---: |
| p99 time to labels | 4.42 s | 3.89 s |
| mean upload | 187 KB | 147 KB |
| connections, worst | 427 | 212 |
| the simulation's memory | 19.3 GB | 11.4 GB |

### What failed, and what remains

- **The simulation is no faster.** Its profile is flat, and round 1 of 40,000 peers still takes about 20
  minutes. Huge pages with `PYTHONMALLOC=malloc` gained 5% at 8,000 peers (170 against 162 s). Memory
  fell mainly because peers now share the assembled proposal and its rows.
- **Scaling CPU times by a reference loop** was planned against the host's load, and dropped: four times
  the CPU time adds 0.15 s to the p99 at 1,000 peers.
- **Two 40,000-peer runs were killed** after 24 minutes, again because other work exhausted the memory.
  One was the only run with churn at that size. There are still no checkpoints.
- **Run lengths cost CPU time.** Iterating a `PeerSet` formats its whole bitmap, so encoding a set with
  1% absent takes 153 µs instead of 8, and a peer encodes each decision several times.
- **Ordering thin voters last** did not stabilize their delegates (52% against 54% changed), because
  the assignment is positional. It needs a hash for each voter. A change costs one upload without a delta.
- **Churn costs 2.5 s in every round**, mostly `close_delay`, even for voters that the previous decision
  already listed as unreachable. It is the largest gain left for a real fleet.
- **A rebalance still renews most connections**, and every join or removal is one. Enrol in batches.
- **The worst download grows**, from 306 KB at 1,000 peers to 480 KB, and from 444 to 818 KB in round 1.
  With the 30% loss it is 2,345 KB against 405 KB, and one peer has 398 connections and 2.5 s of CPU
  time. Which roles these are has not been traced. `TaskRequest` then takes 7.4 KB per survivor, since
  requests above COUNT still carry the fleet's unreachable set (finding 10), and the slowest survivor
  has its labels after 10.4 s.
- **Findings 6, 8 and 13 are open.** The decoded registry needs another type for `Genesis.members`.
