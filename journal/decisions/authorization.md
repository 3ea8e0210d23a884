# Who may send what, and what a read may return

## Roles

Any registered phone could fetch any retained vote, by asking holders for fragments or by asking for the COUNT output
of a cell with one vote. Checking the sender was not enough, because the protocol itself did the same in three fallbacks:
a consumer with no reachable executor ran the task itself, a COUNT task moved to any of 130 workers, and a requester rebuilt
a vote itself. A rule that admits those admits everyone.

So the candidates were narrowed first (`chain/custody.py`), and requesters and receivers use the same lists. COUNT stays with
the cell's holders and, for a final round, with the repairers of absent ones. The price: if every holder of a closed cell is
lost, the attempt is aborted, where a worker could have collected the slices from running voters.

| option | verdict |
| --- | --- |
| Accept a fallback only if the receiver suspects the earlier candidates | Views differ under partial links, and suspicions are adopted from the sender. |
| Close the connection for a wrong role | Correct peers are sometimes late: 300 seeds had 181 refusals, most of them repair or rebuild requests whose role a decision had ended. |
| **Drop and count** | Chosen. Any refusal fails a seed without faults. |

Still open: a holder can fetch every vote of its cell, and nearly each peer that accepts connections is a candidate for some
merge. Only encrypted slices would close that. `Decided` is open to all, since it also answers a `HistoryRequest`.

The tally permission names its reader. A bearer token would have been reusable by each executor that checks it.

## Checking a read

A decision has only the root of the tally's hash tree. Storing the parts' digests in it would cost every peer 8 bytes or more
for each of some hundred parts in every round, and would not help format 1. A reader of some rows now asks for the digests of
the other subtrees, which makes the executors recompute the whole tally.

With 16 peers on a shared machine, 50,000 probes and three cold reads each:

| read | before | with the check |
| --- | --- | --- |
| 100 rows | 17 to 28 ms | 47 to 65 ms |
| all rows | 95 to 141 ms | 112 to 127 ms |

A slice that does not decode was counted as abstentions, so that a voter's garbage could not abort a round. That gave a wrong
tally for an honest voter's corrupt fragment. It is now discarded and restored. To keep garbage from costing attempts, a
delegate checks each upload against its id (1.9 ms for 50,000 probes), and a voter drops a saved vote that fails that check. A
slice that decodes to wrong classes is still found only by a later read, which then answers 503.

## Repeated votes

Past the retention, no peer knew which vector had counted, so a voter without its own record answered 409. Holders now keep
their closed sets for ever, about 12 bytes a vote. A peer that has restarted answers 503 for a second vector until its cell has
named the admitted one. A 202 would be wrong there, since a 409 could follow it in the same open round.
