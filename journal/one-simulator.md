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

With the budgets in force, 2,485 further seeds gave one failure, 20189, which was the simulator's. A diverged process
rightly refused a history page that its predecessor had requested. The runtime then closes the connection, and so does the
simulator now, for such a process only.

The list of seeds that once failed is gone: every change of the protocol or of the generator had made them ordinary seeds.
[simulation.md](simulation.md) has those bugs. Thirteen of their fixes were reverted again, one at a time:

| result | bugs |
| --- | --- |
| The directed test failed. | 6, 7, 9, 11187, 12003, 16510, 21584, 72794, 1032852 |
| It passed, and was made stricter; now it fails. | 4, 5 |
| It failed only with the handover of a leaving peer removed too, which covers the same case. | 8 |
| It passed. The heartbeats probably find the newer height now; that was not confirmed. | 1040038 |

Bugs 1 to 3, 12562 and 1010810 were not reverted.

A seeded bug is still a replacement in a function's source, so that shipped code has no switch for it. A name that the function
no longer has matches any name, and a test renames each one. Rejected: pinning the seed that catches a bug, which the next
change of the protocol would undo.
