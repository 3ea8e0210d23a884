# The last checks after 0.3.0

## Problem

The earlier testers had left dozens of leads from reading, and the last check of recorded requests was incomplete. So three new testers took the core, the clients and the operator's tools, while developers ran down the leads.
Each group of fixes then got a new tester, and so did the fixes of that tester's finds. All were models.

## What the testers found

| tester | finds |
| --- | --- |
| the core, with 52 recorded runs | None. One lead from reading was real: [core-25](../bugs/core-25-blob-name-is-not-synced-after-a-kill.md). |
| the clients; the operator's tools | 4 each. None lost data. |
| eight testers of the fixes | 29, of which about half came from those fixes |

The settings after a recovery took four passes, and each of the first three caused a new bug: recovery-41, retest7, retest10 and retest13. A table test of 78,840 modelled recoveries passed the second pass, since its model
had no adopted proposal and no target. What helped was to remove rules: the recovered round again has the backup's target, and the ledger forgets no verdict.

Two fixes were undone, since their new bug was as bad or worse: those of devices-8 and retest10-5. That of retest12-2 passes its test and its script, but came too late for a tester, and is not merged.

## The check of recorded requests

The core's tester added torn writes, failing and stalled writes, several rollbacks at once, long round trips with packet loss, and a retention of 1 to 3 rounds.

On `31c3ba38`, two runs on new seeds failed a rule. Both were errors of the harness:

| seed | report | trace |
| --- | --- | --- |
| 10602 | 32 repeated votes got `wrong_task`. | A recovery had replaced their round, which then had another task. The recorder kept the vectors of the replaced round. |
| 10606 | The chain lacked a confirmed order. | The order followed the backup, and the recovery named it as withdrawn, as the manual says. |

A rolling upgrade from `85cca663` passed on that commit, with 21 faults, 8 rollbacks, 64 rounds, and Python and Java phones.

## The scripts of the bugs of 0.3.0

On `a2ee5970`, 134 of 140 printed OK. One failure was the fault of `faketime`'s stale files, and five need a ported set-up: gateway-6, history-5, clients-3, learners-3 and core-3. mass-2 no longer reaches its check, since
the status is not null in its small cells (known-5), so it has a port that destroys the disks anyway. With the ports, 138 of 138 printed OK on `511726f9`; mass-3 and mass-4 did not run again.

## Earlier seeds of the simulator

On `80a4e975`, 1,930 new seeds ran once each, from 9,820,000 and from 109,820,000 on, with up to 283 peers and 9,782 final rounds. None violated safety. Three missed a limit for progress, each by a bug that was open then:

| seed | failure | id |
| --- | --- | --- |
| 9820178 | An idle network stored no tally after half of its servers had returned. | hang-713 |
| 9820290 | Two rounds with partial links took nine aborts and checkpoints; the limit is eight. | hang-613 |
| 9820321 | The quorum needed two wiped voters whose admitted votes were lost. | vote-35 |

On `d1939b69`, 150 more seeds ran from 9,300,000 on, with 1,000 final rounds. None violated safety. Seed 9300074 [missed the limit](fault-check-after-0.3.0.md#the-last-batch) for progress under partial links, by a bug that was open then (hang-9300074).
