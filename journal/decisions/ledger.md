# Count votes where they lie: the ledger

## Problem

Until format 6, only an `Abort` could end a height without a result, and it moved every vote to the next layout. Five of its nine causes
(joins, removals, key orders, returned servers, lost disks) ended a healthy attempt only to obtain a decision. On five real servers the
carry-over moved 1.9 votes a second, so one new phone cost about three hours (calculated) with 20,000 votes in.

## Options

| option | verdict |
| --- | --- |
| Apply changes only at a `Final` | A sleeping fleet's round lasts hours, and a returned or wiped server needs a new cell log, since freshness is proven by height. It deletes nothing. |
| End a height without ending the attempt, and count each height's votes in its own layout | No vote moves. Alone, it keeps and repairs every vote. |
| Rewrite a stored sum at each such decision | Every join would stop admissions while a sum of 28 MB (40,000 phones) is written. |
| Receipts and fencing in place of cell logs | It replaces small, model-checked code on the latency path. |
| **The second option, with sums stored in the background** | Chosen. One path serves checkpoints, final tallies and the upgrade. |

## Records

`records/ledger.py` is one pure function from decisions to a round's ledger.

- **It needs no layout.** A `Release` names its voters as well as its cells, so the audit and a peer that indexes its chain at start build no
  placement (0.3 s each at 400,000 peers). Acceptors compare both with the layout.
- **Old decisions are valid states.** An `Abort` without a batch releases all cells of its height, and a `Final`'s batch is its participants
  less the listed voters. Both keep their bytes.
- **Keepers are not in the chain.** The first design had `Decision.keeper_changes`; they are a function of the reachable servers instead.
- **An abort has a typed cause beside its sentence.** Formatting the sentence from typed fields on each read would let two releases serve
  different records of one round. A format 6 abort has the cause `UNSPECIFIED`, which only forgets a backoff across the upgrade.
  A wrong guess: the backoff for returned servers seemed derivable from the cause and `Decision.reachable`. It then counted the renewals of
  other servers too, and a rolling disk replacement waited for minutes. The decision names the servers.

## Checkpoints

- **The proposer polls first, and closes the cells afterwards.** A poll with a silent peer lasts 4 s or more, and votes wait from the close until the
  decision. So the checkpoint uses the last complete poll, and no new one starts for 2 s.
- **A cell drains for 1 s at most.** Waiting for every upload never ends in a steady stream, and one slow upload would hold the closed cells of
  all other voters. The cost: a longer upload starts again, so it is delayed by the time that it had taken.
- **A successor must know why a cell is closed.** Otherwise it would finalize without the voters that the checkpoint turned away. Reports carry
  a flag. A flag in the log's last entry would also survive the restart of proposer and leaders together; it is not needed, since a cell that stays
  closed for 6 s in a round without enough votes causes a checkpoint anyway. This replaced the rule that an early close ends the wait for the target.
- **Timers are in the decision** (`quorum_age_ms`, `straggler_age_ms`), so they survive a new proposer too. Changes take no checkpoint once
  a round has enough votes.
- **Roles still rotate by height**, not by round. A rotation comes once in 16 checkpoints, and most checkpoints rebalance anyway.
- **A checkpointed batch is repaired like a final round.** The first seeds failed on that: a repairer's extra parity was refused as an invalid
  index once an abort had released the batch.
- **Tests obtained an abort by removing an unused index.** That is now a checkpoint, so the simulator injects a false report of a lost vote.
