# When the chain and the disks disagree about a sum

A decision records a sum once its keepers have fsynced it, and all peers then erase the votes. Backups of different ages break that link in both directions:
the chain has a sum that the disks lack ([leads-1](../bugs/leads-1-recovery-erases-votes.md)), or the disks have one that the chain lacks ([leads-2](../bugs/leads-2-recovery-ignores-unrecorded-sum.md)).

## Who checks before erasing

| option | result |
| --- | --- |
| Every server that learns of the sum by a catch-up | With 8% dropouts, 80 of 1,000 peers would check in each round. |
| A keeper waits for its own share | It needs no message. But in a large fleet most holders are no keepers, and a share from a backup proves nothing about the others. |
| A restored server downloads the sum | A server that is no keeper may not read a protected tally, and 1,000 servers would each fetch all of it. |
| **A restored or recovered server collects inventories** | Chosen: about 15 bytes for each blob from each server that it asks, and it stops once they suffice. |

A server cannot know that a recovery will follow while it catches up, so none erases before a quorum, or the recovery, has confirmed its chain.

## How the votes become a sum again

Which tasks exist, who may request what, and which votes are needed all follow from the round's ledger. A local recount would need an exception in each.
So a decision *voids* the sum (`Decision.voided_sums`): the ledger returns to its previous sum, or to none, and the ordinary fold does the rest. If that sum is lost too, the same happens again.
The open round's sum is voided by the abort that would otherwise drop it, with all of its voters.
If the votes do not suffice either, the ordinary report records the loss. If the old sum returns with a later backup, it is found as an unrecorded one.

The first version voided only a sum that follows the `Final`, on the wrong guess that the tasks of the `Final` read the sum that its height had. They read the newest ledger, so one pure function covers every sum.

A request for an inventory also tells its receiver that someone keeps the votes. That receiver reports the round as missing, and not as lost.

## An unrecorded sum

A manifest is written only after the tally's digest has been checked, and it has the checksum of its votes. So one whose round, attempt, batches, voters and checksum equal the ledger's is that round's tally.
The first design had each server that finds one store it again, which is up to 64 copies of the same transfer. Now they only report it, and the proposer does the work, and only after the votes are reported as lost.

## A lost tally keeps its votes

Votes that no stored sum replaces stay until their round expires, since a voter or a backup may return with the rest. Erasing them would turn a loss that can be undone into one that cannot.
`last_erased_round` stays below that round, so the status is true, and the manual says so.

## Open problems

- A sum from before the `Final` is not voided in a round that has reset its codec, since its votes may be undecodable.
- A voided sum that lacked only some blobs served the other rows before. If the votes do not suffice either, no row is served until the missing blobs return.
- A server that was only absent checks only if [a tolerated loss can have taken the sum](../bugs/answers-9-returning-server-erases-the-last-votes.md), among up to 32 servers. After a larger loss or restore, it erases when it fetches the decision.
