# The size of a quorum

## Problem

A resumed machine snapshot, or a second process with one key, answers as if it had forgotten nothing. Two majorities of an odd group share one
member, so one such fault forked a fleet of 3 or 5 (disk-5), and could lose an acknowledged vote in any cell with an odd number of holders.
Even groups had the opposite defect: their majorities already share two members, yet each restart raised the quorum by one. So one reboot stopped 3 of 4
servers (disk-8), which we had wrongly called unavoidable.

## Options

With n members, s restarted responders and M tolerated rollbacks:

| rule | answers for n = 4, 5, 6, 7: fresh, and after a reboot | one undetected rollback |
| --- | --- | --- |
| ⌊n/2⌋ + 1 + min(s, M), as released | 3, 3, 4, 5 and 4, 4, 5, 5 | forks 5, and odd cells |
| name one incarnation of each acceptor in each decision (disk-5's first fix) | the same | stops a duplicated key among up to 10 acceptors, but no snapshot |
| **⌈n/2⌉ + min(s + 1, M)** | 3, 4, 4, 5 and 3, 4, 4, 5 | tolerated from n = 4 on |
| the same for n = 3 | 3 of 3 | tolerated, but no failure is |

A decision also needs 60%, which these columns include. We chose the third, and left n = 3 alone: f peers down and r rolled back need n ≥ 2f + r + 1.
The fleet's M is now the decision quorum minus ⌈n/2⌉, which is one more than before for even n from 12 on. So the decision quorum suffices however many have restarted.

## Costs

- **Five acceptors survive one failure, not two.** It is the only size at which the decision quorum exceeds 60%. The manual now advises seven.
- A wiped peer counts for the 60% only, so seven acceptors with two down and one wiped now wait.
- A cell with an odd number of holders needs one more answer. Calculated from the placement, the chance that a random loss blocks some cell, which costs an abort and no vote:

  | peers, cells × holders | 8% lost, before and after | 30% lost, before and after |
  | --- | --- | --- |
  | 1,000, 10 × 100 or 4 × 100 | 2e-34, unchanged | 8e-5 or 3e-5, unchanged |
  | 999, 10 × 99 | 4e-35, 1e-33 | 5e-5, 1e-4 |
  | 1,000, 8 × 93 | 3e-32, 8e-31 | 8e-5, 2e-4 |

  We did not round cells to an even size: the placement is part of the disk format, and the gain is small. The erasure code is unchanged, and with it the survival of tallies.
- Five servers on 64 kbit/s uplinks, of which one loses its disk every 20 to 40 s, have no spare left for a false suspicion. In five simulated variants, the round took
  420 to 510 s before; now two took 500 and 600 s, and three were unfinished at 600 s. Seven servers finish. The time went into carrying votes over after aborts: since the
  [ledger](ledger.md) counts them in place, the two variants of `test_crash_loops.py` meet their 600 s with five servers again.

## Confirmations

Two majorities of all peers could overlap in servers only, so rolling back every server let a second result become final. A round now needs
(peers + acceptors) / 2 + 1 confirmations, at most the quorum of votes: 504 instead of 501 with 1,000 peers and 7 servers. We kept that limit, since a fleet in which
only 60% ever run must still finish rounds. From a fifth of acceptors on, the overlap therefore need not include a phone.

## Evidence

`BUG_PLAIN_MAJORITY`, `SNAPSHOT_PEERS` and `confirmation.pml` in `spec/`. About 30 directed tests had relied on 3 of 5 or on the smaller confirming majority; each
now has its fault on a size that tolerates it.
