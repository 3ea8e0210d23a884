# One harness and one simulator

All timings are from a machine that had other load.

## Problem

The published figures came from a harness outside the repository, and `benchmarks/hosts` was a second one with its own
checker. The fault simulator had no link rates or CPU time; the sizing simulator had no partitions or restarts. So neither
could show an ordinary round of a real fleet, or an overload during recovery. The loop over effects existed three times.

## The harness

- **One driver for a host's share of the peers.** One machine is the case of one host, with the link emulator. Hosts exchange
  nothing: a round starts when the host's peers have the previous labels, and not before its time on a schedule. The soak became
  a workload. It lost its one-way partitions, which the emulator lacks and the simulator has.
- **Votes are a pure function of round, peers and probes**, so the checker can generate any part again. Above 2,200 peers it counts
  only the tally rows that were read. Rejected: each host records a partial tally (about 60 MB at 40,000 peers, calculated), or
  a linear fingerprint of each vote (small, but a second mechanism beside the full count).
- **Which of a peer's vectors was counted.** One harness solved for it by least squares; the other gave every vote an identifier
  on probe 0, which limits a run to 8,000 peers. Now only the unusual vectors have one, in the first 8 probes.
- **Size.** Participants are stored as differences, repeated status polls are dropped, and three hosts in turn save a round's
  labels. One host with 250 peers and 6 rounds wrote 142 KB, so 160 would write 23 MB. Loading and checking a synthetic history
  of 40,000 peers and 6 rounds took 33 s. Deriving one host's share of that network took 8 s.
- **A mistake:** the driver first waited for a joining peer's labels. That peer waited for the round that the driver held up,
  so two rounds of a soak took 69 and 80 s. A peer now counts as affected until it has joined.
- **A mistake:** a rule said that a round is final every 90 s, but workloads delay their votes by 60 s. It now counts from the
  last submit.
- **A mistake:** `carry_over` first forced its abort by killing two thirds of a cell. It passed at 40 peers, but at most sizes
  that leaves too few fragments to rebuild a vote. A join below the quorum now forces the abort, and costs no holder.

The two harnesses agree: `live_fleet` at 30 peers, run side by side, took 3.9, 1.2 and 5.6 s here and 4.0, 1.1 and 6.2 s there.
The checks can fail: release 0.1.0 fails the `repair` workload, whose second round stalls, and `tests/harness/` breaks each rule in a synthetic history.

## The sizing model

The protocol of 0.1.0 at 1,000 peers, with `--cpu-scale 0 --vote-pool 128`. Times are p99 after the last submit. The real
figures are from one or two runs with other fault draws.

| workload | simulated | real |
| --- | --- | --- |
| `live_fleet_control` | 2.9 s; upload 1.37 V, worst 23 V | 2.8 s; 1.3 V, 24 V |
| `live_fleet`, seed 1 | 10.2 s; acknowledgement 6.5 s; 2.67 V, worst 42 V | 10.2 s; 6.3 s; 2.7 V, 42 V |
| `live_fleet`, seed 0 | 15.7 s; 7.5 s; 3.1 V, worst 94 V | |
| `mass_dropout`, rounds 1 to 3 | 10.9, 25.7, 6.8 s | 14, 23 to 31, 7 s |
| `partition_heal`, after the heal | 34 and 28 s | 32 and 54 s |

**A wrong guess.** Seed 0 ran first, and its 15.7 s were blamed on the unbounded FIFO queue, in which a ping waits behind all
bulk data. Letting a single packet wait for at most one real queue gave 14.5 s on seed 0 and 10.8 s on seed 1, so the cause was
the seed's faults. That change was dropped. A comparison of two protocols needs the same seeds, and several of them.

A lost packet is a delay: one round trip, plus 200 ms if no later packet reveals it. The critical path follows each frame to the
event that it was sent in response to. A timer has no single cause, so the path takes the peer's last event other than a ping.

A round of `live_fleet` at 300 peers took 13 to 17 s of CPU. The profile is flat and mostly the protocol's own code, so
nothing but the vote generator was made faster.

## One simulator

Both simulations now use one process, whose events queue while its core is busy, and one model of TCP. Lost, repeated and
reordered frames are a layer above that, because the protocol must tolerate more than TCP does. `PeerDriver` applies effects
for them and for the runtime.

- Seeds 0 to 39 took 61 s of CPU on the TCP model, and 55 s before.
- Two directed tests had relied on a cut losing frames that TCP delivers after the heal.
- The runtime reported a long frame with a fabricated `Pong`, which could also end a round-trip sample. `Peer` now has an event for it.
- Suppressing a large frame while its copy is in transit stays in the runtime, since it reads the kernel's queue. The simulator models it.
- **The code did not shrink.** `simulation/` had 3,300 lines and has 4,500: NAT, retransmissions, fault schedules, traffic by
  type, the critical path and new kinds of faults outweigh the merged loops.

## Seeds and budgets

A fifth of the small seeds have 300 to 8,000 probes. The 27 such seeds among the first 150 ran 93% of the lines of the codecs and
of dispersal. The rest is mostly input validation, and the encodings of small tallies and of means.

Of 1,655 seeds, none failed. For each second and each peer of the network, the busiest peer of a phase sent:

| | median | p99 | highest | budget |
| --- | --- | --- | --- | --- |
| messages, during faults | 0.5 | 1.5 | 5.5 | 12 |
| messages, after them | 0.3 | 1.1 | 8.0 | 12 |
| bytes, beyond those of votes | 100 | 470 | 930 | 2,500 |

Both highest values were a real storm, of `CloseRequest` and `RouteRefused`. A phase after the last
fault had at most 3 aborts, and may have 8. A round with a bare quorum took at most 54 s.

The list of seeds that once failed is gone: every change of the protocol or of the generator had made them ordinary seeds.
[simulation.md](simulation.md) has those bugs. Their directed tests were not run again with each fix reverted.

A seeded bug is still a replacement in a function's source, so that shipped code has no switch for it. A name that the function
no longer has matches any name, and a test renames each one. Rejected: pinning the seed that catches a bug, which the next
change of the protocol would undo.
