# The independent check with power loss

The scripts of the [earlier checks](independent-check-of-changes.md) were kept outside the repository, and are lost. No check of this protocol had included a power loss, over 43 peers, an
overload, or `cluster upgrade` beside other changes. So a model that had written none of the product built [`benchmarks/fault_check/`](../../benchmarks/fault_check/README.md) from the documented promises.
That page lists the faults and the rules, and `docs/testing.md` of release 0.3.0 has the figures of the final runs.

**No run lost data.** The check found one wrong tally read that could also end a peer, two wrong statuses of a running phone, and a removal that can wait for long; see the [findings](#findings).

## Design

| question | options | choice |
| --- | --- | --- |
| Where to build it | A workload of `harness/`; the scripts of the 0.2.0 check; a new driver on the harness's parts | The last. The harness's driver waits for each round, and has one task and a registry that it knows in advance. Its client, recorder, processes, link emulator, and its rules on the five promises are reused: they only had to take the task from the round. |
| The source of the registry and the settings | `/v1/members` and `/v1/settings`; the decisions' bytes | The bytes, since the other two are under test. It ties the checker to the positions of fields: one was removed while the check was written, so a test now compares them. |
| Phones | `tallynet.phone`; a client written from the specification | The second, so that a mistake that the product's two sides share would show. It worked at its first run, which is some evidence for that page. Two of the product's running phones vote beside it. |
| Power loss | SIGKILL; virtual machines; a file system on a loop device | The last, with `EXT4_IOC_SHUTDOWN` and `NOLOGFLUSH`. It also gives a real `ENOSPC`, and a rollback that keeps inodes and birth times, which is a copy of the image. |

## Does the power loss drop anything?

A test appends to a file with and without an fsync, and only the first part survives. Four builds that lack an fsync were each caught in one run of `peers_power_loss` with 60 s of faults:

| build | seed | what the check reported |
| --- | --- | --- |
| No fsync at all (`eatmydata`) | 7030 | Rounds and decisions were decided twice, and restarted peers were `ready` with round 0. So it was in seed 8350. In seed 8250, peers took their disks for restored, and the rounds stopped. |
| SQLite with `synchronous = NORMAL` | 7032 | `database_restored` without a restore, and no further round |
| No fsync in `runtime/files.py` | 7031 | Peers exited on a truncated `contacts.json`. |
| No fsync of the stored tallies' files alone | 7033 | `lost_tally_rounds`, and a tally that nobody served |

An fsync on ext4 commits the whole journal, so a missing fsync of a *directory* is mostly hidden. No write is torn or reordered within the device.

## Findings

| finding | how it was found | outcome |
| --- | --- | --- |
| A tally read took its rows from the task that the peer knew before it waited. Across a task switch, it got 200 with 600 of 720 rows, or the peer exited. | Seeds 7051 and 7052 showed only a 400 from a peer that was behind. Reading that route suggested the rest. Reads of future rounds were added, and the next run (7070) had six short tallies and two exits. | Fixed: [api-710](../bugs/api-710-tally-range-of-the-previous-task.md) |
| A wiped running phone reported round 0 with the settings of round 15, for 0.3 s. | Seed 7085 | Fixed before the final runs |
| The status of a running phone with a full disk reported a lower `last_final_round` than before, while `catching_up`. | Seed 8218, in the final runs | Fixed after the second batch: [api-711](../bugs/api-711-full-disk-lowers-a-phones-round.md) |
| Two removals of running peers stayed pending for 357 s (56 rounds) and 246 s, while rounds of about 5 s and 1.5 faults a round went on. Both applied 20 s after the last round. | The last `soak`, seed 8351 | Open: [hang-820](../bugs/hang-820-changing-absences-starve-a-removal.md). Seed 7090 below is probably the same. It costs time only; the 107 removals of servers and phones in the fault check, whose votes pause before each disk fault, all ended. |

The tally read was in reach of every earlier check, but none had a request that *waits across* a change. A harmless symptom was worth following up.

## Runs before the final ones

35 runs ended, on changing commits, with 60 to 360 s of faults, on a machine with a load of 60 to 360. Of those, 24 passed, and four failed for the findings above. The other seven were mistakes of the check:

| seeds | mistake | correction |
| --- | --- | --- |
| 7010, 7013, 7017 | The checker compared a log's time as a number, and crashed. | The same histories pass. |
| 7018 | The code `missing_task_file` was newer than the list of documented errors. | The same history passes. |
| 7012, 7041 | The overload pinned five servers to one busy core, and its phones gave TLS 1.5 s and did not back off. No round ended in 150 s. | The servers are not pinned. Four in five visits go to one gateway, and a rule requires that some get `overloaded`. |
| 7047 | A gateway's worker outlived the power loss, and logged that its files were gone. | A power loss ends the process group. |

- Seed 7070 also failed a wrong rule: it let the old retention delete one more tally in the decision that applies a longer one. The rule is now exact, which makes the opposite rule stricter.
- The last phase required an acknowledgement for each of 600 phones from rounds that close at their quorum, which nothing promises. No run had failed it, but one took 195 s of 210. Voters that have one now wait for the others.
- The first nine runs of earlier releases passed and were void: `PYTHONPATH` made the old executable import the new code. The script now requires that the wire version rises. One more run timed out since the script lacked the changelog's `gateway init`.
- A `soak` of only 20 rounds (7090) failed `membership_change_missing`: its two removals applied only at the end, which no record shows. One of them had been pending for 137 s. That was taken for too short a run, and the final ones got 70 rounds; seed 8351 then showed that the guess was wrong.
- The first final `soak` (8251) failed `undocumented_reply`: a removed peer answered two invalid votes with 503. Since api-710, a peer judges no vector whose task it cannot know. The rule now allows that only before the process has served the previous round.

A second model read the changed rules on the retention and on invalid votes, and the changes to the workload, and accepted them. Three further runs on the code with api-710 were stopped unfinished.

## The final runs

Two small fixes followed the first batch, so a second ran on new seeds. No run was repeated.

| | `50091917` | `5fd1cf0e` |
| --- | --- | --- |
| the 12 fleets | 8200 to 8223: all pass but 8218 | 8300 to 8311: all pass |
| earlier releases | 8230 to 8247: all pass | 8330 to 8347: all pass |
| without fsync | 8250: caught | 8350: caught |
| `harness.run soak --peers 20 --rounds 70 --set has_damage=1 minimum_label_votes=2 probe_count=2000 faults_per_round=1.5` | 8251: fails the outdated rule | 8351: fails `membership_change_missing` |
| `voter_fleet --phones 15000 --servers 5 --cores 1 --schedule overload`, with a kill of the leader after 15 s | not run | 8352: passes |
| refusals for load in `phones_overload` | 1,275 and 629 | 1,893 |

The 68 mutations were applied to the history of seed 8204, and each violated its rule. api-711 is in both commits, so the second batch passed only because no run met it.

A third batch followed its fix: the 12 fleets on `10f0b004`, with seeds 8400 to 8411, all of which passed. The author of the check did not run that one, and the `soak` was not part of it.

The faults did meet the changes. In both batches together, this many were proposed during a fault or within 3 s of one: 203 of 474 checkpoints, 768 of 1,463 stored sums (after which votes are deleted), 169 of 388 decisions with joins, 44 of 107 removals, 64 of 185 expiries, 382 of 684 settings orders, 112 of 218 task orders, 17 of 30 upgrades.

## Not covered

- Wrong clocks, separate machines, packet loss, and partial links in which two peers reach a third but not each other.
- Faults beyond the bounds, `cluster recover`, key rotation, a change of the list's servers, `task restore`, and a change of `--minimum-label-votes` or of a cohort's minimum.
- Java phones, uploads in parts, resumed downloads of labels, and `/v1/presence` and `/v1/inquiry` other than through the running phones.
- Learners, damaged databases and tally permissions ran only in the `soak`, without changes of the settings.
- An acknowledged vote of an *aborted* attempt may be missing, so no rule says whether it could have been recovered. The first final batch had 8 such votes, in seeds 8208 and 8220; they were [traced later](fault-check-after-0.3.0.md#seeds-8208-and-8220), as far as that was possible.
- The rule on confirmations assumes that every peer with a process has confirmed. That on a task switch checks neither cohorts nor that most servers have the file. That on expiry sees no late vote or confirmation.
- The erasure of votes is taken from `last_erased_round`, not from the databases.
