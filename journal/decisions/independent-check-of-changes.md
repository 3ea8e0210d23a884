# The independent check of live changes

Settings orders, task changes, imported phones, the expiry and the gateways' worker processes came after the [check of the ledger](independent-check-of-the-ledger.md).
This check extends that one's harness to them, and repeats all of its runs. It was made from the documented promises, by someone who had not written the code.
The harness records every request and answer on real processes while they fail, and checks the record afterwards. It is not part of this repository, and imports no `tallynet` code.

## Promises and their rules

All [earlier rules](independent-check-of-the-ledger.md#promises-and-their-rules) apply: the five promises, certificates, margins, erasure and progress. Each now takes the settings and the task of its own round.
The checker derives those from the orders and verdicts in the decisions' bytes, not from `/v1/settings`.

| promise | rule |
| --- | --- |
| All peers have the same settings for a round | Every answer of `/v1/settings` equals the chain, with the state and `first_round` of each order. So do the settings in every status. |
| A command that succeeds has its order recorded; a refused one changes nothing | Each confirmed order is in the chain before the command ends. Each order in the chain has a command that was not refused, and a higher sequence than the last. No command ends in a traceback. |
| An order applies once the open round is final | Only a `Final` has verdicts, and none leaves a recorded settings order pending. |
| A higher quorum applies only if the rounds reach it | The round that raises the quorum or the cohort minimum has reached the new value. |
| Retention and permissions follow the orders | No 410 within the retention, and no tally from a server after it, also after a longer retention. A permission is needed exactly if the round's own minimum was above 1. |
| A vote for another task is refused | No such vote gets 200, 202 or a receipt. Vectors depend on the task, so one that counted would also break the tally. A vote for the open round's task never gets `wrong_task`. |
| The network switches only with a quorum of ready voters | That many voters had begun a request that names the file before the decision. |
| A later `task publish` replaces a pending one | No order of an earlier command follows a confirmed one. |
| Task files | Each download has the digest, also if its parts come from several gateways. At the end, every server has the file of every applied task. |
| Phones learn tasks from results | `task`, `next_task` and `announced_task` of every certified result equal the chain. |
| An import returns once its phones are registered, and is safe to repeat | Its batch is in the chain before the command ends, no batch lacks a command, and a repetition gives the same indices. Each imported phone gets a receipt without a ticket. |
| Only absent phones expire, and they return | No expired phone is a participant of that round or the `expire_after_rounds` before it. After the faults, every phone gets a receipt within 90 s. |
| A lost worker is replaced, and workers end with their peer | A peer that keeps running has a new worker within 40 s. No worker runs 10 s after its peer was killed. At the end, every listed gateway answers. |

## Method

The [earlier method](independent-check-of-the-ledger.md#method) is unchanged. In the four new configurations, an operator runs the real commands through random servers, beside the faults:

- **`settings set` or `task publish`, about every 5 s**, with a timeout of 1, 10 or 30 s, so that many orders outlive their command. A unique straggler timeout identifies each settings order.
  Tasks have 200 to 1,500 probes, 256 to 70,000 classes and files of 1 byte to 1.2 MB. A quarter keep the first task's sizes, and a quarter return to an earlier task.
- **`gateway import`** of one to three phones, repeated until it succeeds, and in half of the cases once more.
- **All workers of one, two or all gateways get SIGKILL, about every 3 s.** A sixth of these faults is a SIGSTOP on one gateway.
- **Faults at changes** begin 0 to 3 s after a command starts or ends, or after a switch: the command's server, the roles or all peers are killed, the roles are cut off, a cell is broken, or disks are wiped.
- Clients and phones become ready after a random delay, and also vote for the previous and the announced task. Some phones sleep for 20 to 70 s, while orders set `expire_after_rounds` to 1 or 2.

The registry of the checker now shrinks by a decision's `expired`, and grows by its `registrations` and its batch. The rule on expiry above bounds what that excuses.

**Each rule can fail.** 31 new alterations of a valid record, at least one for each new rule, and the 20 earlier ones were applied to the record of seed 8107. All 51 were detected by the expected rule.

## Findings

| finding | how it was found | outcome |
| --- | --- | --- |
| The task of a failed `task publish` replaced one that was confirmed after it | By reading, then forced on real peers. No random run had that order of events. | Fixed: [ops-620](../bugs/ops-620-failed-command-replaces-a-confirmed-task.md) |
| With phones, servers serve a tally for one round more than `--retained-rounds`, also after an order has shortened that | Seed 8107, 10 reads. All had the right rows. | Intended, since a round that may be unconfirmed displaces no tally. The manual said "as soon as it applies", and is corrected. The rule allows that one round. |
| A running phone reports a lower `minimum_label_votes` and an earlier `averaged_probe_count` than its round has | Seeds 8107 to 8113 while `catching_up`; seed 8126 five times while `ready` | No certificate has those two, and the lower minimum is the safe side. The training loop stopped on such a status, which is fixed: [api-620](../bugs/api-620-old-status-stopped-a-learner.md). The status is unchanged, and now documented. The rule allows a phone those two fields, but never a higher minimum. |
| A worker that is stopped with SIGSTOP outlives its killed peer until it is continued or killed | Seeds 8107 and 8108 | The restarted peer served all the same. The rule exempts stopped workers. |
| A confirmed `task publish` lost its file with the disk of its one server, and stayed pending | Seed 8113 | Within the promises: only the files of applied tasks are durable, and `settings show` has the cause. The manual now says to keep the file. |
| While that file was missing, running phones missed rounds, and two reads timed out | Seed 8113 | Open: [hang-620](../bugs/hang-620-missing-task-file-delays-a-phone.md). It costs time only. |
