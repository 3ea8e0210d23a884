# The checks that changed after 0.3.0

A fix that changes an existing check can hide its own failure. So each author listed such changes since `85cca663`, and models that wrote none of them read them:
the reviewers of durability, of votes, of tasks and of recovery, and a last reader. The reviewers judged by reading. The last reader also wrote the corrections that name
no commit, and no further model has read those. Earlier changes are in [weakened-checks.md](weakened-checks.md).

## Checks that had become weaker

| check | why it changed | verdict | correction |
| --- | --- | --- | --- |
| `LedgerChecker._void_sum` | A decision can now [void a lost sum](sums-after-restores.md). | It accepted the voiding of any sum. | The servers' fsynced disks must be unable to rebuild it. |
| The simulated `task restore` | A wiped disk had the only copy of an announced file, in seed 1. | It ran whenever no running server had the file, which would hide leads-7. | `TaskFileChecker`; see below. |
| The seeds' cluster version | New networks have version 8. | Only 5% of the seeds without orders still ran version 7. | The first 100 seeds also run at version 7; see below. |
| `test_compact_fragments.py` | 16 servers now get 3 slices, so it used 20. | 16 servers were untested. | They run again: with 3 slices, and with 4 at version 7. |
| `test_released_votes.py`, abandoned votes | The tunnel now counts those votes, so the test also blocks it. | The bound on the aborts was gone. | Restored; it holds. |
| `wait_for_lost_labels` | Labels are lost only once their tally is (leads-6). | A read had to provoke the report. | The test starts the folds that it had disabled, and reads nothing. |
| `test_registries.py` | Small segments exercise the new code. | The default sizes no longer ran. | Both run. |
| `test_change_signatures.py`, unsigned proposal | A refused proposal now fails a simulation. | It discarded every reported violation. | Each must name the missing signature. |
| The core of the liveness phases | A round needs [its opening registry](joins-in-a-round.md). | It got a quorum of that; the promise needs a majority. | a6799f85: the majority. Both phases still add peers for expired phones. |
| `test_lost_relays.py` | A pushed copy can precede a child's request. | One request sufficed for all children. | a6799f85: most children must request, and the others must have been sent the entry. |
| `test_accuracy.py` | New networks have other defaults. | It took the expected settings from the product. | a6799f85: literal values. |
| The expected failure of hang-801 | Its outcome varied with other fixes. | Without `strict`, it asserted nothing. | 155ea474 fixed the bug; the run is a regression test. |
| `test_visits.py`, three tests | `state` now precedes `enrollment`. | No enrollment got 429 or 503, and an extra request passed in a resumed download. | b8cb79fa: both routes are refused, and the download lists all of its requests. |

The new rule of inclusion for real processes (`checks/inclusion.py`) exempts every voter if any peer has a link fault. The reviewer of votes noted that it, and the simulator's late
voter, could not see three of its finds. The exemption is [narrowed](fault-check-after-0.3.0.md) since.

## The task's file

The simulator wipes disks without the documented wait for a null `first_missing_round`, so it can destroy the only copy of a new file, and some restore is needed.
`TaskFileChecker` instead checks, once a second, the two facts from which the promise follows: a ready server without the announced file reports a missing round, and the
file is gone only if every server that had it has lost a disk since. The operator restores it only then. `test_loss_checks.py` shows that each new check can fail.

The first 118 seeds with task orders that ended passed. **Wrong guess:** the first version also required the index's "verified" flag on the disk, and failed seed 171.
That flag follows one fsync later, and a restart verifies the rows again, so the file was durable. The checker now hashes the rows.

## Seeds at version 7

Of 90 runs on `a103d76e`, seed 12 failed: under partial links, a round did not end within 600 s. After three aborts for blocked cells, the tally of recovered votes timed out,
and the next attempt stalled too. That resembles hang-613 followed by hang-702, whose [tunnel](holder-tunnel.md) needs version 8; the cause is not proven.
The seed passes on `c0a90feb`. In between, b69162ef changed the reports of blocked cells at version 7, which may only have shifted the run; the stall may remain possible.

## Accepted

- **As strict or stricter:** `test_stalled_uploads_yield_to_a_new_one` (it covers one worker), `test_steady_votes.py`, `test_recovery_route.py`, `test_cluster_init.py`, `test_authorization.py`,
  `test_demo.py`, `test_validation.py`, `test_folds.py`, and the former expected failures of `test_thin_links.py` and `test_lost_zone.py`.
- **They follow a changed promise or behavior:** the cohort minimum without non-voting peers, `test_split_servers.py`, the 300 s for an unstored recovery, `test_codec_reset.py`, `test_own_vote.py`,
  `test_storage.py`, `allows_unreachable` in `test_upgrade_orders.py`, `ENROLLING`, `omit_labels`, `KeyboardVectors.java`, `ALREADY_VOTED`, 403 `revoked` for a read, and a sentence in `test_stall_reports.py`.
- **Only the set-up or a name changed:** `test_restored_sums.py`; `test_fleet_api.py` leaves one metric to another test.

## Duplicated code

A search for runs of six or more shared lines that these commits have added to `src/` found 46 pairs. Those that were read are constructors that store their arguments, and none was merged.

## With the speed work

A tester that wrote none of them, a model, read each changed test. It found these weaker or different, and the rest as strict.

| check | change | what followed |
| --- | --- | --- |
| `test_large_rebuilds_are_spread_over_the_holders` | The limit of 2 rebuilds for each holder was given up by design: fast holders now rebuild groups of votes. | The limit is now 2 for each Mbit/s of uplink with the shipped constant and votes of 50,000 probes. That is the old limit for the test's slower holders, but a fast one may have 10. Of the test's original tiny votes, one holder takes all 13. |
| `test_voter_whose_tally_read_has_evicted_its_link_is_waited_for` | Its read came after 60 s, not 3 s, since early leases keep the link in use. | The case of 3 s is back, without the check that the link was evicted. |
| `test_large_proposal_goes_to_a_spare_and_not_to_the_standby` | It runs in cluster version 7 only. | Accepted: version 8 has another mechanism, with its own tests. |
| The simulator's check of recoveries | It excuses the votes that a round gives up after 300 s without a majority of the servers. | Accepted as the documented bound ([vote-904](../bugs/vote-904-inventory-misses-a-fetched-fragment.md)). |

## The checks that were relaxed before 0.3.0

A model that had written none of them read each relaxation since `c73fe01` against today's code. No further model has read its own changes, which are those of the first table.

| check | now | result |
| --- | --- | --- |
| The overload on one core (seeds 7012 and 7041) | Restored as the fleet `phones_one_core`. Its phones keep the longer TLS timeouts after failures, which the voter protocol prescribes. | Seed 7012 passes, with 60 s of faults. |
| The soak of 20 rounds (seed 7090) | Run again, since hang-820 is fixed | It passes. |
| The budget of checkpoints that record a final sum | Only the first for each round is free. One that registers phones stays free, since each needs a join or a return. | `test_budgets.py` |
| The liveness core after any verdict on orders | It grows only after an expiry or a change of the quorum. | See below. |
| The liveness core with recovered votes | It got a majority of the servers always. It now gets none if their voters are in the core, are always on and have their disks. | No new seed had such a core. |
| `test_pacing.py` (7000e00a) | It answered any ping at once, so a wait of a small vote would not have shown. It now allows one only behind the first fragment of over 14.6 KB. | It passes. |
| `test_split_servers`, `test_outages`, `test_split_cells` | They required the vote of a holder that only other peers reach after a heal, or not at all, although the tunnel now provides it. They require it without a heal again. | One case failed, and lost three votes: [durability-34](../bugs/durability-34-expired-route-is-not-searched-again.md), which is fixed. |
| The rule of inclusion, and votes of aborted attempts | See [the fault check](fault-check-after-0.3.0.md). | |

135 new seeds of up to 14 peers, from 7,500,000 on, and the stored runs of up to 12 peers passed with the stricter simulator, except seed 7500034, which also fails without it. Its `Final` lowered the quorum from 75% and registered a phone.
The round needs that phone's confirmation, as documented, but the core lacked it. The core now covers the new registry under the round's own quorum. That is one more relaxation, and the run is stored.

| confirmed as they are | reason |
| --- | --- |
| `test_bare_quorum` skips three phases. | They cost minutes. The whole seed was run once, and passes. |
| `MESSAGE_REFUSED` ignores a tally message of an earlier height. | Its sender lags, which is no fault, and the message is still dropped. |
| Phones need a quorum of gateways; five acceptors need four; a copy counts as a lost disk; a phone restores nothing; the deleted expected failures of disk-9, ret-34 and disk-5 | Each is a stated bound, which the older check would contradict. |
| Required servers restart earlier in the phase with offline voters. | They start only if the others cannot decide. |
| A lost last packet costs less; the margin above 32 servers | The first models the trailer that the transport sends. The second is replaced by the check of the tolerated loss on the disks. |
| The callers of `remove_lost_servers` | Their recovered voters are offline, so the round needs most servers, or gives the votes up after 300 s. |
| The cut of `test_partly_connected_holder…`; the aborts of `test_outages` | The earlier cut leaves no decision quorum. The limit of two aborts stands beside that of three interruptions. |
| `test_codec_reset`, `test_own_vote`, `test_maintenance`, `test_folds`, `test_unfolded_rounds` | The wait or the checkpoint after a restart is what makes the status and the 409 true. |
| `undocumented_reply` (seed 8251); `no_counts` at a minimum of 1 | Both answers are documented, and each is allowed only in its case. |
| In the fault check's last phase, voters without an acknowledgement go first. | No run had failed, and nothing promises a visitor a round that closes at its quorum. |
| The seed filter of 85fef689; the two ports of e57ebcb2; `test_duels`; `test_frontend`; the stored networks' waits; `faults.toml`; `test_placement` | The seeded bug must still be caught. The ports keep their assertions, the repeated report and the higher rate are harder, and `test_quorum.py` pins the rule. |
| The sibling of `test_leader_redirects_no_fragment…` requires no request. | The original still requires one. |

Not read again: the ports of the keyboard's held-out tests, and the external checks whose scripts are lost. The two false alarms, `_wait_for_repair` and hang-712, remain.

## From `9959936f` to `7d9fefdf`

A second reader, a model, read each change of an existing test or checker. It had written none of them, and judged by reading.

| rejected: the old check was wrong, but the new one allows too much | why | correction |
| --- | --- | --- |
| The simulator accepts `vote_unknown` after any abort (71fd9bed). | The guarantees allow that only after a lost disk. The check also accepts it from a peer that never lost one, if the vector was never acknowledged. | That case requires a disk loss. `test_repeated_refusal.py` has a wrong answer that only the corrected check rejects. |
| `final_before_confirmations` counts the Java phones. | Each counts for every later round from its first call on, even if it is unregistered or has not visited since. So the fleets that have them miss a shortfall of two more confirmations. | Only a registered phone with a visit between the proposal and the first use counts. The history now has the start of each visit; a killed visit lasts until the phone's next outcome. |
| The fault check accepts `not_registered` for any read (c139b99f). | The voter protocol promises the state to expired phones and to those with a ticket. | `read_of_known_phone_refused` allows it only for an imported phone, from a process that has not served it yet. |

Another model, which had written none of the product, made the corrections, and the second reader accepts them. With the first, the tests of repeated votes pass, and none of 150 new seeds (from 9,300,000 on) violates safety.
Seed 9300074 misses the limit for progress under partial links. The stored history has no starts of visits, so its Java phones count for no round, and it still passes.

| accepted | reason |
| --- | --- |
| `order_left_pending` (seed 9010) | The manual keeps an upgrade pending while an acceptor is silent. Other orders have the same limit as before. Any fault of an acceptor excuses the round, even one that does not silence it. |
| The core with joins (seed 7500034); no phone vouches for a height; wipes at an unlearned height ([hang-906](../bugs/hang-906-chosen-checkpoint-that-nobody-learns.md)) | Each old check required progress beyond a stated bound. The first grants a quorum, which can exceed the confirming majority, but now only after an expiry or a new quorum. |
| A list with `first_replaced_round`; a move counts as a lost disk | The runs now have recoveries. A list that replaces a phone's final round still fails. |
| The stored history of 40 s | It has the new events, and each rule must still fail on its mutation. |
| The former expected failure of clients-4 | Its upload now has the mark of a running phone, and another test shows that the phone sends it. A phone of 0.3.0 sends none. |
| `test_damaged_state_is_an_error_and_is_kept` is deleted. | The behavior changed. Its replacement requires the damaged copy, and no second vector. |
| `collect_attendances`; hang-613 and operator-9 | An answer may now be "unknown", but never incomplete. What remains of each bug is still an expected failure. |
| [The test for leaks](../bugs/flaky-leak-test-counts-the-roles.md) measures 900 rounds. | The noise exceeded its limit. The limit for each round is the same, and the noise is now a smaller part of it. |
| `test_abort_before_any_phone_knows_of_the_offline_votes` also loses the tunnel's messages. | The tunnel would now avoid the abort that it tests. The assertions are the same. |
| The other former expected failures; the rule of inclusion; `budgets.py`; `test_split_servers.py`, `test_split_cells.py`, `test_outages.py`, `test_pacing.py`, `test_rounds.py`, `test_addresses.py`, `test_inquiries.py` | As strict or stricter. The remaining changes are set-up. |

No new line of the guarantees weakens a promise. The list of exceptions for a repeated vote left out a fourth, which the section's last paragraph had: `round_closed` after the voter's disk loss. It now has all four.

## The rest, up to `cbfe1c71`

A second reader, a model, read the changes since `305bf615` that have no verdict above. It had written none of them.

| check | verdict |
| --- | --- |
| `split_three_servers` in `test_holder_tunnel.py`, and `test_abort_before_any_phone_knows_of_the_offline_votes`, lose the tunnel's messages until their abort. | As strict. Their five cases with an outnumbered server fail with the old set-ups, which expect an abort that no longer occurs. The tunnel works again from the abort on, and the assertions and limits are the same. |
| `test_each_flipped_bit_of_a_ticket_is_repaired_or_harmless` | Weaker in two bytes, stricter in three. It now also flips the `authorization`, but no longer requires the repair of that field's size. A flip in the size's second byte is indeed no longer repaired, and the visit must still succeed. The first byte is still repaired, so the exemption is one byte wider than needed. |
| `test_tolerated_loss.py` (both), `test_cluster_init.py`, `store_networks.py` and `fleet.py` (48fa2d14); `test_slow_leader.py` (92cfe9f5) | Each is again as it was before a fix that was undone. known-5 is a strict expected failure, and a known issue. |
| The mock gateway's answer to a presence | Stricter where it matters: it reports a vote only for a nonce. It no longer asserts the statement's voter. |
| `test_listed_quorum.py`; `test_upgrade_orders.py` | Stricter: they also require the holders' votes, and the reason of the refusal. |
| `order_left_pending` excuses a `Final` that registers a server (seed 9310). | Accepted. The old rule contradicted the manual, which keeps an upgrade pending in such a round. Only an upgrade is excused, and only for that round. |

## The abort of a server that reaches only phones

`test_voting_server_that_reaches_only_phones_counts_the_votes_of_the_others` required the abort that the fix of retest-24 removes. It now runs with a forced abort, with its old assertions, and without one.
A second reader, a model, accepted that by reading. It noted that the sibling test no longer covered a heal after that abort, so the sibling now has the forced abort too.

## With the loss among all servers

These asserted the null status that [keepers-1](../bugs/keepers-1-absent-servers-reduce-the-tolerated-loss.md) showed to be wrong.

| check | change |
| --- | --- |
| `test_disks_of_stopped_servers_are_replaced_while_the_status_permits`, and the same for keepers | Among 16 peers, the status permits 1 wipe of 3 servers, and 2 of 5; before, 2 and 4. The test of the keepers reads the status 2 s earlier too, since a stale suspicion now counts until a read has it pinged. |
| Four tests that end in `leaves_no_round_unrepaired` or `leaves_no_final_round_unrepaired` | With one of three servers stopped among 12 peers, they required a null status. They now require that no running peer reports a round for another cause, and three of them that the stopped server is reported. |
| `needs_offline_server`, which excuses a missing round in the simulator's maintenance | It counts the loss among all registered servers. |

## The repair of phones

| check | change |
| --- | --- |
| `test_damaged_round_that_the_servers_have_lost_is_skipped` | Two servers answer `labels_lost`, since one no longer suffices ([phones-2](../bugs/phones-2-one-server-declares-labels-lost.md)). The assertion is the same. |
| `test_phone_with_a_damaged_state_discards_the_rounds_that_its_shipped_list_replaces` | It deletes the [new copy of the state](../bugs/phones-3-repaired-state-forgets-its-chain.md), so that it still covers the repair without one. The assertions are the same. |
| `test_phone_replaces_a_damaged_state_and_sends_no_second_vector` | It runs with and without the copy. |
| Three tests that delete a phone's state, in `test_addresses.py` and `test_replaced_rounds.py` | They delete its copy too, which would now [replace it](../bugs/retest8-4-four-faults-of-the-repair-of-phones.md). The assertions are the same. |
| The Python and Java tests of [retest8-2](../bugs/retest8-1-faults-of-the-copy-of-a-state.md) | They require a copy of under 4 KiB, instead of none. The expected failure of retest8-1 passes, and runs for Java too, in round 2. |

A tester, a model, read the checks up to `3487656e`, and mutated the source:

| check | verdict |
| --- | --- |
| The first row | As strict. It fails if three reports are required, and the test after it fails if one suffices. |
| The second row | As strict without a copy: it fails without `_discard_replaced_rounds`. With a copy, only lists without a lineage are checked, and only from `discard 2` on. |
| The third row, before its change | Weaker, since it took the copy's path: it passed when Java ignored `ticket_copy`. The case without a copy now fails then. |
| `test_learning_visit_votes_with_a_damaged_file_of_a_peer` | Stricter: it is no longer an expected failure. |
| `test_slow_upload.py` | Its expected failure returned with the revert, as at `c9f2268e`. `test_upload_that_is_too_slow_for_the_server_is_cancelled` checks only the socket's timeout. |
| `keyboard_fleet.py` and `phones.py` | No check has changed. |

## With the report of small cells

Since the fix of [known-5](../bugs/known-5-small-cell-has-a-null-status.md), cells of 3 to 6 holders report every unsummed vote. That would block the set-up of some tests, and satisfy others for the wrong reason.
The fixture `unreported_small_cells` disables only this report, so their steps and assertions are unchanged. It applies to `test_silent_servers.py`, two tests each of `test_votes_from_voters.py` and `test_tolerated_loss.py`,
and `test_fast_rounds_leave_no_round_missing`, whose case with cells of 4 no longer holds for the product. The test of known-5 waited for a null status with a vote in an idle round; it now requires a missing round, no checkpoint, and a null status once the sum is stored.

## Aborts

| check | change |
| --- | --- |
| `test_seed_violates_nothing_at_the_oldest_cluster_version` | Seed 12 is a strict expected failure ([hang-613](../bugs/hang-613-checkpoint-undoes-the-exclusions.md)). Its limit is the same. |
| `test_vote_is_not_abandoned_while_a_stopped_holder_may_have_it` | Its reports are marked as corrupt ([vote-19](../bugs/vote-19-absent-vote-given-up-as-corrupt.md)). The cases and results are the same, and a new test has the absent votes. |

## Deleted files, and the ledger

| check | change |
| --- | --- |
| `test_running_peer_notices_that_its_directories_are_gone` | Its `rmtree` raced with the rename of the commit marker, so the peer is stopped during each deletion. It can then notice the deletion before the vote, so the vote uses a connection from before it. The assertions are the same. |
| `test_backup_fails_if_blob_files_were_deleted`, `test_backup_expects_no_blob_that_the_peer_has_deleted` | They commit in format 8, which [the blob count needs](../bugs/upgrade-40-two-stored-forms-lack-their-version.md). The assertions are the same. |
| `test_ledger_of_release_0_3_0_learns_the_verdicts_that_it_has_skipped` | A second reader found that the case with a refresh passed without one, since a retention alone is now kept. Its order also has a quorum. |

## The second reading of `c9f2268e` to `b28705b0`

A second reader, a model, judged these by reading, and ran the first. Another model, which had written none of them, made the corrections. No further model has read those.

| weaker | verdict | correction |
| --- | --- | --- |
| `test_disks_of_stopped_keepers_are_replaced_while_the_status_permits` | The old count was wrong. But the test repaired from 3 of 5 keepers instead of the last, and its added read hid a false report. | It wipes all but the last keeper again, and the read is gone. The report was the product's fault: [keepers-7](../bugs/keepers-7-answered-server-counts-as-silent.md). |
| Seed 12 at cluster version 7 | The old check was right, and the expected failure also accepted a violation of safety. | It accepts only the budget of aborts. Since that budget ends the run, another test requires that the seed passes every check with twice the budget. |
| The simulator's `check_redundancy` | It took the loss among the reachable servers, so it could not detect keepers-1. | It counts all registered servers, also the leaving ones. See below. |
| The four tests that end in `_unrepaired` | The old ones were wrong, but the new ones missed a holder or leader that waits for fragments for ever. | They read the whole status, with only the report of silent servers disabled. |
| `test_fast_rounds_leave_no_round_missing` | Only its cells of 4 need `unreported_small_cells`. | The other three cases run without it. |

With the fix of keepers-1 reverted, `check_redundancy` raises in both cases with a sum of `test_redundancy_check_agrees_with_the_status_while_servers_are_absent`. The earlier check raised in neither.
The random seeds start the stopped servers before they call it, so that directed test is what detects keepers-1. No seed was run with the fix reverted.

| not corrected | verdict |
| --- | --- |
| `needs_offline_server` | The old one would reject the correct status. The new one counts leaving servers, as the status now does ([keepers-4](../bugs/keepers-4-leaving-servers-reduce-the-tolerated-loss.md)). It follows the layout, so it can excuse the open round while every server runs; `find_unrepaired_round` must still be null. |
| `tests/loss_oracle.py` (not among the reader's) | It limits the loss by the running servers. The tests of the placement use it for layouts without the absent ones. |

The reader found these as strict or stricter: the wipes of `test_silent_servers.py`, the former keeper at both versions, the corrupt reports of vote-19, `test_authorization.py`, the former expected failures of the attendance and of known-5,
the new case of hang-613 in `test_connected_quorum.py`, and the two tests of the phones' repair. No changed line of the guarantees weakens a promise about data.
The reader noted that keepers-3 contradicts their sentence "With up to 32 servers this is certain".

A further reader, a model, read up to `4fe11a83`. It had the same verdict on seed 12, and accepted the case of hang-613 and `test_authorization.py`. It accepted the corrupt reports of
`test_vote_is_not_abandoned_while_a_stopped_holder_may_have_it`, since only the first case differs without the mark, which is the fix of vote-19. But the other three no longer ran with an unmarked report; they now run with both.

## Settings after a recovery

| check | change |
| --- | --- |
| `test_first_round_after_a_recovery_has_the_ordered_signed_reads` | It expected the ordered target and timeout in the recovered round. Since [retest10-1](../bugs/retest10-1-recovered-round-has-an-undone-target.md), it expects the backup's. |
| `test_recovered_round_does_not_wait_for_a_target_that_was_lowered_again` | It expected a kept target. It now expects a named withdrawal, and a final round without one server. `test_withdrawn_target_is_kept_only_to_replace_a_submitted_one` is deleted with its rule. |
| `test_recoveries_keep_the_minimum_and_repeat_only_applied_values` | Since [retest10-3](../bugs/retest10-3-corrected-retention-returns.md), the recovery's own order can have a kept retention that no order has applied. The test now also requires a retention at least as high as the lost chain's. |

A second reader, a model, found the second weaker: `1be76863` had dropped its repeated order and its second round. Both are back. The table test now accepts any retention that the code reports as kept; that is not corrected.
Further readers found the changes of `82a75e61` to `ba9ec6cb` as strict as before, except that a phone on a nearly full disk may now keep a copy of under 4 KiB, and that the count of blobs is checked only in format 8.
