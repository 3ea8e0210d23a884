# min-1: a cut-off 20% of the registry finalized the open round

## Found

The project's records. Of 5 servers and 10 intermittent phones, 8 phones voted. Then 3 servers were cut off, voted, and served the round as
final. The docs had weakened promise 5 for this, and the harness excused it (`find_deciding_minority`).

## Cause

Only always-on peers accept a decision, and a decision made its round final.

## Fix

The consensus is unchanged. With intermittent peers, a `Final` has the flag `needs_confirmations`, and two phases follow it (`Finality`):

1. A majority of all registered peers fsyncs the decision and its labels.
2. 60% of the acceptors fsync that this has happened.

Until then, every route shows the round as `sealed`, with the cause `waiting_for_confirmations`, and the next round takes no vote. So only the last
decided round can be unconfirmed, and one row holds the state. Decisions of earlier releases lack the flag, and stay final.

The state is a set that only grows. Peers merge it along the heartbeats' tree, and with a random server while that tree is broken. Every server
gets the union, so a restart or another proposer needs no handover. A phone sends one index and receives one count. It is `ready` only once a server
has fsynced its confirmation, so any visit confirms without new user code.

The majority counts the peers that were recently removed while silent (min-2), but never exceeds the quorum of votes. So `--confirm-loss` and
`cluster recover` end the wait.

## Test

`tests/simulation/test_confirmations.py` and `tests/operations/test_unconfirmed_rounds.py`. `ConfirmationChecker` compares each final round of each
seed with the disks' writes. The harness's check of partitions has no exception any more. `spec/partition.pml` has four new switches.

## Cost

A round of a sleeping fleet needs a second wave of visits. An ideal server on the schedule of 1,000 phones falls from 3.8 to 2.3 rounds a day
(simulated). A phone that visits during the wait gets `round_closed`. Such fleets retain one more tally.

| `sleeping_fleet --peers 40 --seed 1 --set days=4`, one run each | before | after |
| --- | --- | --- |
| final rounds; the ideal server's | 13; 14 | 8; 8 |
| from the quorum of votes to the labels: median; maximum | 4.7 s; 8.9 s | 113 s; 195 s |
| visits: new vote; repeated vote; no acknowledgement | 210; 70; 0 | 123; 123; 33 |

The eighth round ended 2 s before the schedule did. The ideal server first had 7, because its visits took no time; they now confirm for 5 s.

## Options and wrong guesses

| option | why not |
| --- | --- |
| A vote in round r + 1 confirms round r | No second wave, but a phone would train on labels that are not final. |
| A further decision that records the confirmations | Every height is an attempt, in the code, the records and the audit. |
| Only phase 1 | A new process whose parent is cut off would be ready, and call a round not final that others had served. With phase 2, the poll that proves its freshness meets an acceptor that knows. |
| The majority of the current registry | min-2 lets a side remove a sixth of the fleet, so 5/12 would suffice. |
| The majority of the decision's registry | Removed phones could block the round for ever. |

The model's first property was that the minority finalizes a round only if all confirmations preceded the cut. Spin refuted it: two peers confirm
and are cut off, and then the minority's two confirm. Four of five have the result, so that is correct, and the docs say so.

## What remains

- A proposal that an earlier release accepted, and that is adopted after the upgrade, has no flag. It cannot be told from one that was final.
- Phase 2 counts the acceptors of the height at which it ends. If the acceptors change just then, and the tree is cut too, a poll may miss all that know.
  A new process would then report the round as waiting until its tree heals. No run has shown that.
