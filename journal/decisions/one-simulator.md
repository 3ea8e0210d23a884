# One simulator

All timings are from a machine that had other load.

## Problem

The fault simulator had no link rates or CPU time, so it could not show an overload during recovery. The sizing
simulation was a second one, and the loop over effects existed three times.

## Choices

Both simulations now use one process, whose events queue while its core is busy, and one model of TCP. Lost, repeated and
reordered frames are a layer above that, because the protocol must tolerate more than TCP does. `PeerDriver` applies effects
for them and for the runtime.

- Seeds 0 to 39 took 61 s of CPU on the TCP model, and 55 s before.
- Two directed tests had relied on a cut losing frames that TCP delivers after the heal.
- The runtime reported a long frame with a fabricated `Pong`, which could also end a round-trip sample. `Peer` now has an event for it.
- `FramesInTransit`, which suppresses a large frame while its copy is in transit, is in `protocol/`. A real connection gives it the
  kernel's count of delivered bytes, and a simulated one its own.
- A fleet is a `Simulation` with a schedule of submits and outages. Its second client, scheduler, trace, partitions and checks are gone, and
  every invariant now applies to it. In one pair of runs at 1,000 peers, a round took about 10% more CPU time, and the run 40% more memory.
- **The code is still longer than at first.** `simulation/` had 3,300 lines, then 4,520, and now has 4,270; `sizing/` went from 1,110 to 740.
  Without `sizing/` it would still have 3,540: NAT, retransmissions, shared cores, budgets and new kinds of faults outweigh what was merged.
  Two things draw faults, at random and by a fleet's schedule. They share the operations of `Simulation`, and nothing else stood twice.
- The first merged client took `round_not_open` for an answer, so a peer that was still catching up never voted, and a round took 18 s.
  A client now repeats that request, as a real one does.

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

With the budgets in force, 2,485 further seeds gave one failure, 20189, which was the simulator's. A diverged process
rightly refused a history page that its predecessor had requested. The runtime then closes the connection, and so does the
simulator now, for such a process only.

Later, 60 seeds with such sizes or few peers ran 955 of the 973 statements of `tally/`, dispersal, the voter and the search for contacts, without those that
raise. About 20 timers are constants outside `Timing`. No seed draws them singly, but a clock's drift of up to 30% scales them all.

A seed could not be made cheaper. It takes 0.5 s with up to 5 peers and 2.3 s with 13 to 20, of which two thirds are the protocol's own code, with a flat
profile; the garbage collector is 5%. The tests run 160 seeds instead of 88, and the added ones have 3 to 5 peers.

Writes were 9 of 57 triggers, although most types of message never occur in a run. With five times the weight, and seeds selected
for it, the acknowledgement before the voter's fsync is caught by 4 of 41 runs; the former selection needed 63 runs for 2. Four selections did nothing for
the acknowledgement of another vector, which about 1 run in 30 catches.

The list of seeds that once failed is gone: every change of the protocol or of the generator had made them ordinary seeds.
[simulation.md](simulation.md) has those bugs. Thirteen of their fixes were reverted again, one at a time:

| result | bugs |
| --- | --- |
| The directed test failed. | 6, 7, 9, 11187, 12003, 16510, 21584, 72794, 1032852 |
| It passed, and was made stricter; now it fails. | 4, 5 |
| It failed only with the handover of a leaving peer removed too, which covers the same case. | 8 |
| It passed, because a heartbeat's report of a lost quorum starts the same gossip. The test now loses those reports, and fails. | 1040038 |

Bugs 1 to 3, 12562 and 1010810 were not reverted.

A seeded bug is still a replacement in a function's source, so that shipped code has no switch for it. A name that the function
no longer has matches any name, and a test renames each one. Rejected: pinning the seed that catches a bug, which the next
change of the protocol would undo.

## Intermittent peers

Three seeds in ten keep 1 to 5 peers, or half, always on. The others start once in a day of 20 or 60 s, perhaps with an empty disk, and stop soon
after their acknowledgement, or after 30 s. A second generator draws that, so the other seeds did not change. All faults apply on top.
The checks take the acceptors from the members' flags and not from `Registry.acceptors`, so a seeded bug that omits one is caught.

Such a peer's disk has no bound, because it accepts nothing; the check `role` holds it to that. In 18 sampled seeds, 12 to 77% of these
peers were online on average, which is more than in a real fleet: a visit is long beside so short a day.

A round without faults that has been open for 15 minutes cost a running peer 955 messages an hour in the median of 274 seeds, and at most 2,344. The budget
is 3,000. The highest figures are of cells with fewer than three always-on voters. Intermittent peers are then among the first three leader candidates, so
they keep pinging each other, although no such ping can be sent. That costs wake-ups and no bytes, and was left.

## New seeds

They ran in batches of three minutes, each of which dropped the runs that it had not finished, so the longest seeds are rarer than usual.

| commits | seeds | failures |
| --- | --- | --- |
| up to `e4b5a0f`, before intermittent peers | 6,239 | none |
| `d379da3` to `47f4d0a` | 5,816 | 290100140: a leader never sent its log again to a restored holder. 290500093: a vector was counted after a 409. Both are fixed. |
| `00d523f`; 734 were selected for lost disks | 7,227 | 291500045, fixed in `034c60d` |
| `034c60d`, in two runs without a time limit | 6,900 | none |

In 291500045, 15 of 22 peers run, of which 5 accept connections, and a decision needs 14. The proposer counts 11 to 13, and duels with its backup.
A cell had lost its holders, so its running outbound-only voters were reported as unreachable. The proposer passed that on with every poll and
proposal, which then lacked their quorum; only the poll after a blocked one went without it. It now leaves out each peer that has answered in spite of such
a report. The abort follows the last fault after 30 s, not 150.
