# Model checking

## Problem

The quorum formula had been checked for single-decree Paxos only. The cell log, the freshness proof
and membership had not been checked at all, and "M rollbacks in one instance" had no definition
that an operator could apply. The models, bounds and counterexamples are in `spec/README.md`.

## What it found

1. **"All n members are a quorum" was unsafe, and visibly so.** The first `QuorumRule` accepted all
   n answers however many were wiped. Spin gives two counterexamples (`BUG_NO_WIPED_LIMIT`):
   - In a cell of three with two holders wiped, an acknowledged vote is not in the closed set.
   - A wiped peer restarts at height 1 with the registry of the genesis. If that had one peer, a
     single wipe forks the history, however large the network has grown since.

   The proposer sees the wiped answers, so it can stop. Options: (a) at most ⌊n/2⌋ wiped answers;
   (b) none; (c) wiped + min(suspects, M) ≤ ⌊n/2⌋, which would also close finding 2. Option (c) was
   rejected without a run: three peers with one wipe and two plain restarts would never decide
   again. The fleet uses (a), because it has no other way forward. Cells use (b), because an abort
   is always available; a cell is then safe under any number of wipes.
2. **"At most half have lost their disks" must count rollbacks.** At n = 3 and M = 1, one wipe and
   one rollback choose two decisions, although each is within its own bound. The answers are the
   same as after a wipe and a plain restart, so no rule can tell them apart. It is a stated bound.
3. **Option (a) does not make every sequence of wipes safe.** The guess was that it would, and n = 3
   passes with all peers wiped. At n = 2 it fails: each peer is wiped between its two answers, and
   each quorum sees one wipe. The limit ⌊(n − 1)/2⌋ would prevent that, but two peers could then
   never recover from one wipe. The bound says that one peer must keep its disk.
4. **An instance never expires.** A peer that is rolled back a year later answers at the old height,
   with the old registry. For a genesis of one peer, that is a fork which no rule prevents.
5. **A removal could leave only wiped peers** (found by reading the code, not by Spin). The check
   that a quorum stays reachable counted wiped peers, which under (a) can stop the network for
   good. `select_changes` now takes the wiped peers into account.

The freshness proof passed as designed, and each of its six conditions is needed. Reading
`consensus/` and the acceptors, proposer, relay, replicator and holder against the models showed no
other safety hole. Three traps were looked for and are absent: a fresh status that is kept for the
longer log of a later process (`BUG_STATUS_OF_EARLIER_ANSWER`), a ballot counter that restarts
within a process, and a commit that a killed process left readable but not fsynced.

As a cross-check of the counting argument, a one-off script enumerated every pair of quorums of the
real `QuorumRule` by their numbers of fresh, suspect and wiped members, for n = 1 to 24, with the
fleet's and the cell's parameters. No pair can lose all of its shared members within the stated
bounds. With one more rollback, a cell's pair can for n = 2 and every odd n. The other even sizes
tolerate it, because two of their majorities share two peers.

## Making the searches finish

| version of `decision.pml`, at n = 3 with 2 ballots and every peer wiped | states | seconds |
| --- | ---: | ---: |
| a process for each link; any answer may be lost or replace an earlier one; compressed states | 4,818,039 | 42 |
| a process for each acceptor; answers always recorded, with their best status | 670,841 | 0.9 |
| the lowest ballot starts after its phase 1; no plain restarts | 56,805 | 2, with compilation |

Each row changes several things, and their gains were not measured separately. The first version
did not finish n = 4 or n = 5 in 60 s. Plain restarts are expensive, and only turn fresh answers
into suspect ones: at n = 3 with 3 ballots and one faulty peer, they take the search from 755,901
states to 6,472,349. So they are a parameter, on for every peer only at n ≤ 4.

Other choices:

- **Four models instead of one.** `freshness.pml` checks that statuses are truthful, and the others
  assume it. A combined model was not tried; the parts already reach millions of states at n = 3.
- **A rollback installs any possible disk.** A saved copy for each peer would add state, and would
  miss a sequence of rollbacks to different copies. The price is that a counterexample could use a
  disk that never existed, so counterexamples are limited to the initial disk.
- **A cell's leader picks its whole log when phase 1 ends.** With every sequence of entries, n = 3
  with one faulty peer has 6,141,709 states. With one kind of entry for each leader it has 170,313.

Searches that were stopped after 110 s, and are not claimed:

| model | parameters |
| --- | --- |
| decision | n = 5, 3 ballots, 1 rollback |
| decision | n = 5, every peer wiped |
| decision | n = 7, M = 2, 2 rollbacks to any copy (it finishes with the initial copy only) |
| decision | n = 3, every peer rolled back and wiped, fresh majorities as the only quorums |
| cell log | n = 5, one peer rolled back and another wiped |
| freshness | n = 3, 2 + 2 ballots, every fault on one peer |
| freshness | n = 3, three heights, 1 rollback |

A cell of five with one rollback, three wiped peers and one entry was stopped after 50 s.

## Mistakes in the models and the script

- Several counterexamples first violated another assertion than the one predicted, usually a
  divergence of logs before any vote was lost. That is why each configuration names its assertion:
  Spin also reports an index out of bounds as a violated assertion, which would otherwise pass.
- Spin does not substitute a parameter of an `inline` inside another `inline` that it calls. The
  first traces attributed every answer to proposer 0. Only the printed text was wrong.
- A conditional expression as the argument of an `inline` is a syntax error.

The failure paths of `check.py` were each run once: an error in a complete model, a missing
counterexample, an unexpected assertion, the depth limit and the memory limit. All five are reported.
