# A second server keeps each running sum

## Problem

A round's `Final` adds its last votes to 128 running sums. Each was in the memory of one server. So a lost server made the others count all batches again that were in no stored sum,
which are up to half of the votes ([limits-11](../bugs/limits-11-lost-server-causes-a-recount.md)). The next layout then moved all 128 sums, which repeated that. A slow server kept its sums, and the round waited for them.

## Options

| option | verdict |
| --- | --- |
| Fold after every second batch | A fold encodes and stores the whole sum, and a loss would still leave two or three batches to count again, at 9 s each with 1,000,000 phones. Not built. |
| Holders keep the count of each batch | The batches' tallies together are several times their sum, and the lost holder's slice must still be rebuilt. Not built. |
| A new executor copies the sum from another | It needs a second copy too, and a new transfer. Not built. |
| A slow executor refuses, as a slow holder does | If both executors lag, the refusal leads to one that has nothing. Not built. |
| **A standby for each sum, in an order that survives a loss** | Chosen. |

## The design

- Part p belongs to registered server p mod n. Its standby is one of the others, a different one for each of a server's parts. A layout only skips the absent servers, so the standby becomes the first executor, and no other sum moves.
- Both add each batch as soon as a decision lists it. If the stored sum lacks more than two batches, a new standby waits for the next fold, since it would cause the recount that it is meant to prevent.
- A lost executor is suspected, and its consumers turn to the standby as before. A slow one is not suspected. So a standby runs its SUM tasks by itself once the tally has taken twice as long as its own tasks (`sum_standby.py`).
- A server that returns without its sums leaves them to their standbys until the next fold ([limits-13](../bugs/limits-13-new-disk-blocks-and-recounts.md)).

It applies from cluster version 8 and 1,000 phones, where all holders are workers. Only the executors change: no message, and no bound or digest of a part.

Two lost servers that share a part still cause a recount, as do a quickly restarted server, in the background, and a join or removal of a server.

## Wrong first tries

Both showed on [separate machines](nine-machines.md#runs-4-to-6), and neither change was measured by itself.

- **Standby sums had the priority of the others.** With votes of 94 KB the sums fell a batch behind, and the `Final` waited for twice the transfers. They now advance only while a server's own sums are up to date.
- **A standby started 1.5 s after its own tasks.** The servers differed by more than that without any fault, so most parts were probably computed twice, and the slowest holder sent its count twice.
  From the last receipt, a round without a fault took 6.2 s instead of 3.0 s (one round each).
