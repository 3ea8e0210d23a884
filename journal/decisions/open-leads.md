# Leads that nobody has reproduced

The testers, reviewers and developers of the round after 0.3.0, all models, left more suspicions than they could run. Listing them as
known issues would claim bugs that may not exist, and dropping them would lose them. So each item was sorted:

| kind | where it is |
| --- | --- |
| A test shows it. | The README's [known issues](../../README.md#known-issues), with a test that is expected to fail |
| No fix can remove it, or it ends with an upgrade. | The manual, such as [While 0.3.0 remains](../../docs/failure-modes.md#while-030-remains) |
| It comes from reading, or was seen once. | This page |

Of 12 items that got a test while sorting, 10 were real; three of those are fixed. A repeated download of an unusable task did not show, nor did a paused gateway behind a balancer. So the rest deserve a run.
Each comes from reading the code unless it says otherwise, and some were read before later fixes. Delete a line once it has a test or is ruled out.

## Possible losses

| lead | what is known |
| --- | --- |
| Votes of aborted attempts are not counted. | Seen in random runs of 0.3.0 whose disks were not kept: 7 votes untraced in one series. In another, two voters were cut off while a holder was rolled back, and one voter was removed after the abort. In 52 later runs, each of 9 omitted votes had its voter and two other servers down until the round's end, which [the promise](../../docs/guarantees.md#aborts) allows. |

## Possible wrong answers and leaks

| lead | what is known |
| --- | --- |
| A server without fragments reports `last_erased_round` at once, and may later store slices of that round as a substitute. | From reading. A search of the disks for erased votes found none in 52 runs. |
| After a recovery, a visit blames the network's task for a checkpoint that has a later task and no replaced round. | From reading; see [ops4-4](../bugs/ops4-4-visit-blames-the-task-after-a-recovery.md). |
| A recovery's own order combines a kept retention with a lower minimum that the task refuses. | A `Final` would refuse it whole, and the retention with it. |
| A retry of `settings set` follows a change of members. | It could reuse an outdated server list. |
| A phone cannot write the copy of its state at all. | It still confirms, so later damage to its state could allow a second confirmation. |

## Possible stalls

| lead | what is known |
| --- | --- |
| A voter with a downlink of 48 kbit/s is not ready for 150 s under faults. | Seen once on real processes. In 22 simulated runs with labels of 16 s, it caught up after at most 59 s; four more ended before it had. A restart costs two downloads, and the rounds that end meanwhile. The simulated downlink is one queue, unlike competing connections. |
| `last_erased_round` does not rise on every peer for 180 s, on a loaded machine. | Seen twice, without logs. [The search](erasure-stall.md) found two possible causes, and one is fixed. |
| Simulator seeds 179, 1011 and 2125 | Each failed on some commit of the round, and passes on `30a4dc01`. 179 and 2125 lacked confirmations; 1011 exceeded its budget of aborts and checkpoints, as [hang-613](../bugs/hang-613-checkpoint-undoes-the-exclusions.md) does. |
| A voter's first two delegates both have partial links. | It follows only two notices, and the second can be too late for a short straggler timeout; see [vote-178](../bugs/vote-178-delegate-misses-holders.md). |
| No candidate for the proposer both misses all earlier ones and reaches a quorum. | An idle network would record no sum until a vote or a heal; see [hang-1001](../bugs/hang-1001-blocked-proposer-records-no-sum.md). No run had such links. |
| A proposer whose clock is ahead inflates a checkpoint's `quorum_age_ms`. | Its successor began the straggler timer during the wait for the target, on real processes. The next checkpoint reset that timer, so no vote was lost. |
| Two soaks of 30 peers during the speed work | In one, three removals took minutes, and failed `membership_change_missing`. In the other, rounds with wrong rates took 60 to 74 s. Neither was compared with 0.3.0. |
| Simulator seed 7300092 | It exceeded its budget of aborts under partial links on a developer's tree, and passed before and after. |
| A restored server's vote stayed pending for 60 s after a fourth recovery. | Seen once, while no phone visited, so the round may have awaited confirmations. 18 further recoveries passed. |
| A decision took 52 s under a shortage of CPU time. | Seen once, and not traced. |
| A running phone's upload begins in the last seconds of the straggler timeout, below about 64 kbit/s. | By the sizes of the messages, it gets `round_closed`. |
| `audit` and `gateway publish` of 0.3.0 meet a chain of version 8. | In one run, they gave no wrong answer, but ended in a traceback after `--signed-reads`. |
| The fastest servers drop out, and two of the other six have 384 kbit/s. | Once, a `Final` waited 107 s for the sum of 16 recovered votes of the full size. |
| Of eight servers of 256 to 2,000 kbit/s, four are partly linked. | One round with votes of the full size took 443 s and 10 decisions, with alternating proposers; on `9959936f`, 334 s and 5. |

## Possible costs

- A read of a whole tally without `partial` costs the server two copies of it.
- `gateway import` needs one decision for each run of indices, so interleaved tickets of two cohorts take one for each phone.
- Task files are deleted by their modification time. After a backward clock step, one may be downloaded again.
- `quorum_time` was once 74 s late on real processes, since all holders stopped 1.4 s after the quorum. That lengthens the wait for the target.
- A 503 for old labels delays a running phone's other requests to that URL.

## Not run

| area | cases |
| --- | --- |
| Disks | Resumed machine snapshots; three or more rollbacks at once, or rollbacks timed against one decision; read errors; writes reordered below the file system; a power loss after a denial; damaged fragments in a resumed upload |
| Durability after this round's fixes | Task files, absences of 10 minutes and power loss in the random losses; the check of recorded requests with over 32 keepers; two real processes with one key in a cell of three |
| Recoveries | `cluster recover` of 0.3.0 on a chain of version 8; forwarded evidence across one that uses a list's sequence again; the dashboard afterwards |
| Upgrades | New running and Java phones whose gateways all run 0.3.0; over 32 keepers in a mixed network |
| Expiry | A kill or a rollback between two of its steps |
| Links | A slow leader with hundreds of voters; a loss that is reported for 30 s on a merely slow link; enough pending votes for `_limit_request` |
| Phones | `Retry-After` at every new URL; a shared name with cuts after 40,000 bytes; a clock step during a task change; a new learner after 80 tasks on real servers (45 passed); Java's own evidence behind a shared name |
| Checks | The simulator's late voter meets no paused gateway |
| Size | [Four cases](nine-machines.md#not-run) with large rounds; large or unusual rosters; the connection limit of `--metrics-listen` |
| Clients | Anything on Android; `spec/voter_protocol` has no vector for `Access` |
