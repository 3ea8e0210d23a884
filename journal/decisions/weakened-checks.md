# Checks that had been weakened

## Found

A review of the project's history, by a model, listed nine checks that had been relaxed after a failure, or that excused a bug.

## State

| | what was weakened | state |
| --- | --- | --- |
| 1 | The harness accepted a minority's result | Restored (min-1): `check_partitions` has no exception. |
| 2 | It excused a 409 for a counted vote | Restored (vote-8). Only `vote_unknown` is allowed, and not for a vote that was acknowledged with the same disk. |
| 3 | The simulator required no progress under partial or one-way links, had no MTU black hole, and its always-on peers always voted | Restored: `partial_links.py`, `offline_voters.py`. **Not restored:** the core still grows until `FaultBounds.can_decide` holds. That is the documented quorum with restarted and wiped peers, so no seed shows disk-8. |
| 4 | It excused lost tallies, and read only 3 rounds | Restored: `RetentionChecker` requires every retained tally, unless a lost disk or a confirmed loss has destroyed it. |
| 5 | 80 wiped peers became 72 | In part (ret-10). The failing loss of 80 runs again, in a test of the placement. Of 1,000 random losses of 80, which is above 30%, 20 may fail; of 72, none. |
| | Cells of under 3 holders were left out | Restored (ret-11). |
| | `carry_over` aborted by a join | Restored as `carry_over_lost_cell` (vote-1). |
| | A peer that reaches one other excused two voters | Restored (hang-4): only that peer may be missing. |
| | The soak's joining phone stayed awake, and it had no one-way partitions | Restored, with one rule replaced; see below. |
| 6 | Dropped seeds, longer round limits, the trace of seed 3, the bound on a divergence | Restored in `test_seeds.py` and `test_divergence.py`. A seed with sleep also runs without it, under the short limits. |
| 7 | Limits of four tests | Three are restored; in two of them a vote may be late if the round has waited its whole straggler timeout. `run_rounds_until` keeps 120 s, since a number of rounds measures the machine; `test_join_takes_effect_within_fifty_rounds_without_a_pause` has the old limit in virtual time. |
| 8 | `test_device_joins_a_running_cluster` failed under load | A race of the test is reproduced and removed; see below. |
| 9 | No real-process check of `first_missing_round`, the participation target or `cause` | Added: `tests/runtime/test_missing_round.py`, `test_stall_causes.py` and `tests/operations/test_fleet_causes.py`. The brief cause `deciding` has none. |

## 5: the soak

The emulator now has one-way partitions. The soak repeats each of its partitions as one, so a seed keeps all its earlier faults.

With a sleeping joiner, `soak --peers 40 --rounds 12 --set intermittent_share=0.7` failed as before, with `membership_change_missing`. The phone
had run for at most 9 s at a time, and at no decision but the last. That one registered it, but a record shows only the peers of its own round.
A decision registers only running devices, because an absent one raises the quorum, so the rule was wrong.

The rule now accepts a join by the last decision, but only from an intermittent peer that slept at every earlier decision or in the 10 s
before it. The failed history passes with it. `test_only_a_phone_that_has_slept_may_join_with_the_last_decision` breaks each condition.

Five further runs of the soak passed, with 10 to 40 peers; three had sleeping joiners.

## 8: the join test

Load alone did not make it fail: 144 runs passed, with twelve at a time on one core. With the same load and a stall of 12 s after the device's start,
2 of 12 runs failed with `round_closed`. An abort had registered the device, so the round waited for its vote, while the test waited for the round.
Both timeouts are 120 s, and if the test's expired first, the device then voted in a round that was closing.

The test now stops waiting once the device is registered, and has the same assertions. With that load and stall, 12 of 12 runs passed.
The output of the first two failures was not kept, so it is not proven that they had this cause.

## Wrong guess

A first test expected `isolated` from the last running server. Only a peer that accepts no connections reports that, as `test_fleet_api.py` checks.

## The second reader's verdicts

A model that wrote none of the changes read each replaced test and script, at 11e97d8. It ran some of the tests, but none of the replaced scripts.
It found six checks less strict than before. Each now has the correction that it asked for:

| check | verdict | correction |
| --- | --- | --- |
| The script of ops-13 | Rejected: the workload fell from 1,000,000 to 131,072, and several keys still showed the bug. | The original script applies; see [ops-13](../bugs/ops-13-large-index-memory.md). |
| `_check_stored_set` | It excused a missing removed voter in retained rounds too. | Only in expired rounds. |
| Seeds with `is_handover` | 7% of the seeds lost their general faults, among them 908 and 21584 of `FAILED_SEEDS`. | `test_seeds.py` also runs each without the handover. |
| The ideal server of `sleeping_fleet` | The old limit was impossible after min-1, but the new ideal, 7 rounds, was below the real 8. | A visit confirms for 5 s, the measured p99. The ideal is 8, and a pass needs 7 in place of 6. |
| The script of vote-8, `aborted` | The abort had 100 + 100 s in place of 30 + 100 s. | One deadline of 100 s; the whole script took 78 s. |
| `vote_unknown` in the simulator | Any lost disk excused it. | Only one that was lost after the last acknowledgement. |

It accepted the others:

- **The old check required a bug, or was impossible:** the refused batch (ret-40); finality without phones in hang-1, hang-5 and disk-6 (min-1);
  `membership_change_missing`; the join test; tests in `test_maintenance.py`, `test_intermittent.py` and `runtime/test_divergence.py`.
- **Only the set-up changed:** ops-4, learn-6, the frame of pending removals, the embedding example, and two tests of catching up.
- **Narrow exemptions:** a repeated 409, the two of sim-50, and `FaultBounds._can_announce` and `_is_wiped`, which follow intended costs.
- **disk-7, disk-9 and min-3** are as strict, but show a recovery with the operator's key, and not an automatic one.

Three of its remarks led to changes. The exemption of a corrupt fragment now applies only to its destination.
`test_batches_that_together_leave_no_quorum_are_not_both_applied` restores a case that the test of merged changes had lost. The entry
of hang-5 records the run that missed the original limit.

It left one point unconfirmed: `test_reports_of_a_lost_vote...` changed its voter from 1 to 0, since voter 1 now sends no report. The rule
that silence is no proof would explain that.

## Verdicts after 11e97d8

Another model that wrote none of the changes read each later change to an existing test, to the simulator and to the harness. It rejected three, and corrected them:

| check | verdict | correction |
| --- | --- | --- |
| A late vote in `test_restores.py` and `run_round_with_stragglers` | An immediate, false `round_closed` passed when injected, since the round then waits its whole timeout. | The refusal itself must come after that timeout. |
| The expected failure of [min-51](../bugs/min-51-running-phone-counts-as-silent.md) | The new partition test fails with both prototypes, as claimed. But a design is untried, so the old test is not shown to be wrong. | Keep the old test too, and the known issue. |
| `test_server_that_fails_after_its_repair_leaves_no_round_missing` | The restart moved to 60 s after the failure. | Also run the old timing, which passes. |

It accepted the others:

- **As strict or stricter:** the refusal in `test_keys.py`, the size of a `Pong`, the abort reasons in `test_aborts.py`, and the audit's cut-off peer.
- **The old check required a bug, or a limit that is gone:** the read-only witness file (disk-55), an overload with 30 late connections of 40 and no loss
  (hang-80), and the capacity of `keys add` (ops-13).
- **`vote_is_acknowledged_before_fsync`** is easier to catch, but the new directed test fails under the old patch; the reader ran that.
- **learn-48** asks for less, since format 1 lacks the data that the old test needed. The changelog has that cost.

## Verdicts after fa3cc59

A model that wrote none of the changes read those up to 63a5793, and e1d24e1. No benchmark changed. Three old checks were wrong: they required a null
status while a server that the margin needs was down ([ret-72](../bugs/ret-72-disk-of-a-stopped-server.md)). Two of their replacements were looser:

| check | verdict | correction |
| --- | --- | --- |
| `Maintenance._wait_for_repair` | Any offline server excused the status. A mutant that reports every silent holder failed 8 of 10 seeds with the old check, and none with the new. | Require null if all peers are servers of one unchanged cell; 5 of the 10 then fail. Other fleets stay exempt: several cells (seed 169), scarce servers (5548) or a repaired round can need that disk. |
| `test_disks_of_stopped_servers...`, cells of 3 | The status is stricter, but the test lost the recovery from 2 wiped holders. | Wipe the second one too, after the assertion. |

It accepted the others:

- **`test_brief_absence_moves_no_fragment_of_an_earlier_round`** keeps its faults and limit, and fails if repair starts without its delay.
- **e1d24e1** excuses a refusal only for a stored admission that passes the checks of durability and uniqueness.
- **As strict or stricter:** the database version in `test_storage.py`, the former expected failure of ret-72, and the launcher's test.

## Verdicts after 63a5793

A model that wrote none of the changes read those up to 6c0616e. No benchmark changed. It corrected three:

| check | verdict | correction |
| --- | --- | --- |
| `Maintenance._wait_for_repair` | Still looser: whole fleets were exempt. Of 52 seeds, the mutant failed 7. With the old check it fails 23, but the product itself fails 8 of those. | The status may name only a round whose running servers lack the margin. The mutant fails the other 15 and one more; the product passes 244 seeds. |
| The cost test of learn-100 | Its first draft was right. The median hid 2 of 21 votes with no held-out text. | The draft is restored, and [learn-110](../bugs/learn-110-new-messages-count-as-voted.md) fixed. |
| The role of a `TunnelFrame`'s sender | A phone must be allowed, as an inner hop. But then no test showed that it cannot open a tunnel. | `test_only_a_tunnel_frame_between_two_servers_is_forwarded`, which fails without that rule. |

It accepted the others:

- **`test_only_equal_tally_requests_share_a_body`** needs a large tally, since a body of up to 256 KiB is not shared (api-100). Its assertion is the same.
- **Stricter:** the former expected failures in `test_duels.py` and `test_tunnels.py`, with unchanged limits, and the second wipe in `test_silent_servers.py`.
- **The new expected failures** hide no earlier test. Each of the 21 in the project fails for the reason that its entry states.
  That of [vote-35](../bugs/vote-35-refused-vector-takes-the-slot.md) shows the stall, but no correct fix could pass it, as its entry says.

The same reader accepted the changes of others up to 324ab17:

- **`Node.save_contacts`** follows the runtime's `ContactWriter`, except that its write is immediate. The old model lacked a file that real peers have.
- **A learner without rows** must abstain, so the refusal that `test_module_inputs.py` required was a bug.
- **Three seeds** moved from an expected failure to `FAILED_SEEDS`, and the test of a slow forwarder kept its cases and its limit.

`_wait_for_repair` can still report a false violation, as it could before this correction: in seed 9668, and in 8406 at 1ab5df9. A restored holder of a small cell
waits for the offline holder to confirm the open round's log. That round needs the offline server, so the status is as documented. The check is unchanged,
since it cannot tell this wait from an unfinished repair.

## Verdicts on learn-110 and learn-171

A model that wrote neither change accepted both:

- **`test_single_moved_message_is_recognized_after_many_deletions`:** The old count of 0 also required the loss of unvoted text, which no promise asks for.
  The new difference of exactly 10 words fails if the moved message is held out, and if it takes other messages with it. The case with a collision remains a strict expected failure.
- **`test_learner_without_rows_distills_integer_probes`:** The manual says that a learner without rows abstains, so the required refusal was wrong.
  The inputs are the same, the abstention and the predictions are exact, and the refusal of float probes for an embedding is still tested.

## Verdict on learn-212

A tester, a model, found the replaced test of model selection strict for the new rule, but not as strict as the old one. What the old one protected
is now the expected failure of learn-213, which passes under the old rule. It accepted that, since the old rule stopped such keyboards from learning.
