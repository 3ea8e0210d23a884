# The independent check of live changes

Settings orders, task changes, imported phones, the expiry and the gateways' worker processes came after the [check of the ledger](independent-check-of-the-ledger.md).
This check extends that one's harness to them, and repeats all of its runs. It was made from the documented promises, by someone who had not written the code.
The harness records every request and answer on real processes while they fail, and checks the record afterwards. It is not part of this repository, and uses `tallynet` code only to name the keepers of over 32 servers.

**In 65 runs with 3,548 final rounds, no data was lost, and no tally, label, acknowledgement or certificate was wrong.** Two bugs beside the rounds were fixed, and one delay remains; see the [findings](#findings).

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

**Each rule can fail.** 31 new alterations of a valid record, at least one for each new rule, and the 20 earlier ones were applied to the records of seeds 8107 and 8161. Each time, all 51 were detected by the expected rule.

## Results

Each seed ran once. There are 26 configurations: the 22 of the earlier checks, and four with changes. Those four have 8 always-on peers in one cell, 13 in cells of 3 holders,
7 servers with 20 phones in one cell, and 9 servers with 21 phones in cells of 3. The fleets with phones get all four kinds of change; the others get settings and tasks.

| | while the protocol changed | all configurations | last set |
| --- | --- | --- | --- |
| commits | `8fbc7bc2`, `b8247d5e`, `fc345bf6`, `d4f5d3bd` | `49d79f9e` | `a0c11734` |
| seeds | 8101 to 8114, 8118 to 8129 | 8131 to 8156, 8160 | 8161 to 8172 |
| runs; seconds of faults in each | 26; 120 or 240 | 27; 180, and 150 in the last | 12; 130 |
| requests | 411,162 | 351,347 | 108,835 |
| final rounds, each with its tally recomputed | 1,562 | 1,449 | 537 |
| aborts; checkpoints | 74; 104 | 55; 87 | 22; 34 |
| acknowledgements; certificates | 41,490; 44,045 | 33,074; 19,515 | 11,977; 11,612 |
| kills of always-on peers; pauses and full disks; packet filters | 602; 187; 75 | 555; 180; 78 | 162; 60; 31 |
| wipes; restores | 75; 13 | 90; 11 | 12; 4 |
| settings orders applied; task switches | 203; 58 | 45; 14 | 30; 10 |
| commands for an order that succeeded; that failed or timed out | 213; 145 | 45; 29 | 38; 17 |
| votes for another task, none of them accepted | 3,872 | 750 | 634 |
| imported phones; expiries, each followed by a return | 85; 33 | 20; 15 | 19; 0 |
| times that a gateway's workers were killed; stopped | 1,424; 107 | 286; 22 | 230; 9 |
| runs that fail a rule as it is now | 8113, 8123, 8129 | 8131 | none |

Between the last two commits, only the training loop, the `settings` command and the diagnosis changed.

The upgrade from `c73fe01`, with 19 final rounds and an open one, ran for one cell, many cells and intermittent peers. It passed 8,345 of 8,345 checks on each of
`0a79e811`, `49d79f9e` and `a0c11734` (seeds 8115 to 8117, 8157 to 8159, 8173 to 8175).

## Findings

| finding | how it was found | outcome |
| --- | --- | --- |
| The task of a failed `task publish` replaced one that was confirmed after it | By reading, then forced on real peers. No random run had that order of events. | Fixed: [ops-620](../bugs/ops-620-failed-command-replaces-a-confirmed-task.md) |
| With phones, servers serve a tally for one round more than `--retained-rounds`, also after an order has shortened that | Seed 8107, 10 reads. All had the right rows. | Intended, since a round that may be unconfirmed displaces no tally. The manual said "as soon as it applies", and is corrected. The rule allows that one round. |
| A running phone reports a lower `minimum_label_votes` and an earlier `averaged_probe_count` than its round has | Seeds 8107 to 8113 while `catching_up`; seed 8126 five times while `ready` | No certificate has those two, and the lower minimum is the safe side. The training loop stopped on such a status, which is fixed: [api-620](../bugs/api-620-old-status-stopped-a-learner.md). The status is unchanged, and now documented. The rule allows a phone those two fields, but never a higher minimum. |
| A worker that is stopped with SIGSTOP outlives its killed peer until it is continued or killed | Seeds 8107 and 8108 | The restarted peer served all the same. The rule exempts stopped workers. |
| A confirmed `task publish` lost its file with the disk of its one server, and stayed pending | Seed 8113 | Within the promises: only the files of applied tasks are durable, and `settings show` has the cause. The manual now says to keep the file. |
| While that file was missing, running phones missed rounds, and two reads timed out | Seed 8113 | Open: [hang-620](../bugs/hang-620-missing-task-file-delays-a-phone.md). It costs time only. |
| With 42 servers, most tallies were unreadable without 31 servers, and in another run without 25 | Seeds 8123 and 8131. All reads without 30% were right. | The rule was wrong twice. Since `aeed9448`, over 32 servers need 40% of their *keepers*, not a quarter of the servers. The first correction left 40% of the *servers*, which were 11 of 32 keepers. The rule now leaves 40% of the keepers and no other server; seed 8160 passed that. |
| With four of seven servers at 256 kbit/s, the last 15 of 75 rounds still had their votes 205 s after the last one. Concurrent reads of those tallies got 503 without two servers, and without five. | Seed 8129. Seed 8132, with 46 rounds, passed. | Rounds of about 5 s outran the storage of their tallies, as the manual allows for thin links. Nothing was lost: restarted without two servers, the network gave all 15 tallies right, one at a time, in 1 to 17 s. With all seven, the one that was inspected had erased them 30 s later. The rules are unchanged. |

### Cases that needed analysis

- 36 acknowledged votes of aborted attempts were not recovered. For each, at least two servers were down or cut off near the round's end. Only the five of seed 8147 were traced: a whole cell was paused until after the decision.
- Three times, another vector replaced the acknowledged one of an aborted attempt. Two phones had sent a second vector after the abort (8112, 8128). One peer had lost its disk, together with two other servers (8164). None of the counted vectors had been refused with a 409.
- Eight participation certificates had no id of a recent vote, which the protocol allows.
- One round seemed to close before its straggler timeout (8155). Its acknowledgements show that it had waited 3.4 s of 3 s; only the record's `quorum_time` had started again.

As in the earlier check, reading the code for an order of events found a bug that no random run met.

## Not covered

- Everything that the [earlier check](independent-check-of-the-ledger.md#not-covered) leaves out, including over 43 peers and real power loss.
- Imports of over three phones, and so batches of 16,384; enrollment keys; task files over 1.2 MB; `task restore`; `cluster upgrade`; key rotation or `cluster recover` during a change.
- Overload. The load never made a gateway shed requests, and no run aims at several busy workers.
- Learners and the Java library under faults. Most phones are the harness's own; one or two in each fleet with changes are the product's running phone.
- The rule on the switch bounds the ready voters from above. It checks neither cohorts nor that a majority of the servers has the file. The rule on expiry sees counted votes, but not late votes or confirmations.
- A running phone's tally is not checked against the retention, since its gateway may lag.

## Second reading of the changed rules

A model that had not written them read the changes to the rules on the registry, the retention and the losses, and did not run them. The registry still derives from the decisions alone, a 410 must still be explained by
the round's own retention, and the loss of 60% of over 32 servers is what `guarantees.md` promises. The rule on a phone's status is weaker than before: it accepts an old `averaged_probe_count`, and a
`minimum_label_votes` that is too low. The second errs on the side of privacy. The first is a stale field that is documented, not fixed.
