# The review of the fault tests that were ported after `c73fe01`

The new quorum size, checkpoints, stored sums and recovery in place removed mechanisms that many fault tests named. A port must keep its fault and its
promise. A reviewer, a model that had written none of those changes, checked each one.

## Method

1. Read every changed or deleted line of `tests/`, `spec/`, the simulator and the harness.
2. Where a test had been weakened, run its released form against the new code.
3. Record the kinds of the decisions that each directed simulation produces, on `c73fe01` and now, and read the tests for which they differ.
4. For the ports about restored disks and recovered votes, break the product with a seeded bug, and see whether they fail.

The third step found the most. **A test that needed no edit is not thereby still a test.** An assertion that no abort happens cannot fail once its cause
takes a checkpoint. A cut that left 3 of 5 holders a quorum now causes an abort first, so the intended fault never occurs.
The other verdicts rest on reading alone. The keyboard's rewritten tests of held-out text inject no faults, and were not reviewed.

## Rejected

| test | what the port did | now |
| --- | --- | --- |
| `test_crash_loops::test_round_outlasts_a_long_carry_over` | Seven servers for five, and 150 s for the catch-up instead of 90 s | Both restored. Two cases are expected to fail: [hang-222](../bugs/hang-222-fold-delays-the-catch-up.md). |
| `test_released_votes::test_second_vector_does_not_block…` | Kept five servers, so an abort preceded its fault | Seven servers, and both orders of the vote ids. It fails without the fix of [vote-280](../bugs/vote-280-refused-vector-is-recovered.md), which it had hidden. |
| The simulator's `refusal` check | Exempted every recovered vector, and every refusal of an earlier attempt | Narrowed by that fix. One exemption remains; see below. |
| The simulator's `carry_over` check | Deleted, although its promise remains | `recovery_checker.py`, with a seeded bug |

## Tightened

| test | what was wrong | now |
| --- | --- | --- |
| Tests that allow no abort, or few, in 13 files | Joins, removals, wipes and returns take checkpoints, which they did not count. The two tests of a removal's delay in `test_membership` could not fail. | They use `count_interruptions`. |
| `test_released_votes::test_logged_vector_is_recovered…` | Its 3 of 8 holders were fewer than the 4 slices of a vote. | 2 of 7, with 2 slices |
| `test_repeated_aborts` | Its set of old heights was empty. | All earlier heights, with and without aborts |
| `test_aborts::test_vote_counts_if_its_wiped_voter…`, `test_outages::test_removed_holders…`, `test_repeated_votes::…after_a_lost_disk` | Their abort had become a checkpoint. | They have both. |
| `test_unstored_votes::check_round_stays_missing`, which three files use | Any recorded sum satisfied it. | Only one test accepts a sum, and only with its voter in it. |
| `test_retention::test_status_names_the_first_round…` | It read the status at another time. | The released form, which passes |
| `test_incarnations::test_two_peers_are_rolled_back…` | Two detected restores among five were dropped. | Restored |
| `test_authorization::test_server_gets_no_part_of_a_tally…` | It no longer asked for a cell's count, which a fold needs. | A second test asks once the sum is recorded. |

`test_outages::test_servers_that_a_leader_misses…` keeps its limit of two aborts, and now has one of three for aborts and checkpoints together. Over 18 rounds
`c73fe01` had 4 aborts, and the ledger has 5 checkpoints for returned servers; both then stop.

## Accepted, with a weaker promise that the manual states

| tests | the promise now |
| --- | --- |
| `test_split_servers` (was `test_tunnels`), `test_outages::test_server_that_reaches_only_phones…`, `test_split_cells::test_vote_is_recovered…` | A holder that only phones reach counts as down. Its offline votes count only after a heal. One of three servers can end a round without the votes that the other two hold, with a recorded abort. |
| Three tests that call `remove_lost_servers` | With at most half of the servers left, recovered votes wait for the operator. |
| `test_released_votes::test_logged_vector_is_recovered…`, `test_own_vote`, the `refusal` check | A vector that got 202, and later 409, can be recovered if no reachable holder has logged the admitted one. `c73fe01` answered `vote_unknown` there. |
| Two failures among five, in `test_confirmations`, `test_connected_quorum`, `test_incarnations`, `test_membership`, `test_moves`, `test_quorum_time`, `test_quorums`, `test_removals`, `test_status`, `test_surviving_server`, `test_restores`, `test_stall_causes` | Five acceptors need four. The faults moved to six or more servers. |
| `test_moves`, `test_restores::test_exported_network…`, the stored networks of `tests/formats` | A copy counts as a lost disk. |
| `test_divergence`, `test_resumption`, `test_surviving_server`, `test_lost_servers` | A server takes a phone's decisions only in a recovery. |
| Three tests of `test_membership`, and the simulated operator | A refused batch is not repeated. |
| The expected failures for disk-9, ret-34, and disk-5 with three peers, deleted | They are limits. |

## Accepted, with the same fault and promise

| tests | why they changed |
| --- | --- |
| `test_tunnel_security`, seven tests of `test_tunnels`, one of `test_authorization`, two of `test_aborts`, `test_copies`, Spin's `COPY_PEERS` | Deleted with tunnels, carried votes and the `copied` status |
| `test_aborts`, `test_outages`, `test_repeated_votes`, `test_authorization` | A false loss report forces the abort that a removal once did. |
| `test_freshness`, `test_intermittent`, `test_moves`, `test_participation_target`, `test_votes_from_voters`, `test_slow_recovery`; the budgets; the offline phase; the harness's membership check and `join_in_round` | They expect a checkpoint for an abort. |
| `test_confirmations`, `test_intermittent`, `test_removals`, `test_split_cells`, `test_maintenance`, `test_leader`, `test_quorum`; the simulator's bounds; Spin's sizes | The new sizes of quorums and confirming majorities |
| `test_lost_labels`, `test_unconfirmed_rounds`, `test_interrupted_catch_up`, `test_damage` | Stricter: no final round is discarded. |
| `test_witness`, `test_restores`, `test_incarnations` | Stricter: every host record is deleted, and expected failures pass. |
| Those marked `unrecorded_sums`, and `test_corruption` | They test rounds whose votes are not summed yet. `test_sum_retention` has the faults for stored sums. |
| `test_large_messages`, `test_many_aborts`, `test_failover`, `test_acceptor`, `test_placement`, six seeded bugs | They follow renamed code. |
| `test_bare_quorum` | It skips phases that it never reached as an expected failure. |
| The check that a fault-free seed refuses no message | A tally message from a peer at a lower height is still dropped, but no longer counted. |

## The second review: `21367db` to `325bd4a9`

Folds replaced the vote repair, leaders became stable, and phones moved to the gateways. Another model, which had written none of that, read the changes of the simulator, the harness and the existing fault tests.
It ran the earlier form of eleven tests against the new code. It did not repeat steps 3 and 4 of the method, so a test that needed no edit may have lost its fault unnoticed. New tests and `spec/` were not reviewed.

### Run in their earlier form

| test | what the port did | result |
| --- | --- | --- |
| `test_confirmations::test_servers_that_reach_only_phones…` | Stopped the phone in four of eight cases | They fail with it: [hang-600](../bugs/hang-600-phone-of-split-gateways.md). The phone runs again; the other peers pass, and the phone's four cases are expected failures. |
| `test_checkpoints::test_listed_voter_that_missed…` | Read the status only after a second submit | It fails for a wiped phone: [api-600](../bugs/api-600-wiped-phone-reports-no-vote.md), an expected failure. |
| `test_divergence::test_conflict_with_unregistered_servers…` | Deleted, although its mechanism remains | Restored; it passes. |
| `test_modified_phone::test_history_is_not_requested…` | Dropped the unregistered sender | Restored; it passes. |
| `test_damage::…decode_the_last_labels` | 90 s more for `first_missing_round` | Restored to 10 s; it passes. |
| `test_retention::test_status_names_the_first_round…` | Read the status earlier | Restored; it passes. |
| `test_crash_loops::…long_recovery[3-2-15]` | Its expected failure accepted any exception, also a round over its limit | It accepts only `ViolationError` again. |
| `test_fan_in::test_no_server_polls_others…` | Checked the margin only if no peer reported the round | No peer reports it, so the check is now unconditional. The earlier premise, a missing round, no longer occurs here. |
| `test_codec_reset::test_rounds_after_a_reset…` | Waits 90 s for `first_missing_round`, which was null at once | The earlier form fails. Accepted as weaker: the changelog states the delay after a restart. |
| `test_split_servers::test_partly_connected_holder…` | Cuts two peers fewer | Accepted: its phones are now acceptors, and the earlier cut leaves 11 where a decision needs 13. |
| `test_divergence::…although_a_phone_calls_first` | No cut of 30 s for the outbound-only peer | Accepted: the intermittent phone keeps both cuts. With 30 s, a wiped server fetches a diverged outbound-only peer's chain before it is ready, and the simulator reports `one_decision`. It does so on `21367db` too. That was [ops-62](../bugs/ops-62-abandoned-chain-returns.md); it is fixed, and the cut is restored. |

### Only read: weaker, and accepted

| tests or check | what is weaker |
| --- | --- |
| `margins.py`, `test_blobs`, `test_blob_transfer` | Above 32 servers, a blob needs 40% of its keepers instead of a quarter, as the guarantees state. The check takes the number of keepers from the product; `test_blobs` bounds the risk independently. |
| `promises.py`, `invariants.py`, `faults.py` | A phone is exempt from the checks that its vote is on its disk and that it is ready only at the chain's height, and is never diverged. It stores no decisions; the results that it stores are checked. [These exemptions are gone](phones-under-the-simulators-checks.md). |
| `bounds.py`, `offline_voters.py` | Progress with phones is required only with a quorum of the listed gateways, so no seed finds hang-600. Required servers are restarted one wait earlier. |
| `budgets.py` | A checkpoint that only changes the registered phones is no interruption, so their number has no budget. |
| `transport.py` | A lost last packet of a frame with a trailer costs one more delay instead of the retransmission timeout. The measurement behind it was not repeated. |
| `test_lost_servers`, `test_surviving_server`, `test_resumption`, `test_repeated_votes` and the other tests with an outbound-only peer for a phone | Phones restore nothing, as the changelog states. Two tests of `test_lost_servers` have other fleet sizes, and one of `test_surviving_server` no longer checks the reported obstacle. |
| `test_maintenance`, `test_folds`, `test_unfolded_rounds` | A restore or an unproven restart may cost a checkpoint, and a removal always waits for the fold. Two tests read a wiped server's own status, or its proof, where they observed another peer or its first request. |
| `test_lost_rounds`, `test_missing_round` | They withhold or damage the sum too, since it would restore the labels. |

With the earlier `transport.py` timeout and `budgets.py` rule, the 22 seeds that finished in 55 s passed. That is too few to judge either change.

### Only read: the same fault and promise

The other ports follow renamed code or a replaced mechanism: the harness's checks, `chain.py`, `deletion_checker.py`, `test_streamed_counts`, `test_hedges`, `test_duels`, `test_failover`, `test_removals`,
`test_membership`, `test_silent_servers`, `test_vote_margin` (was `test_repairers`), `test_authorization` and the seeded bugs. The deleted tests of the vote repair and of a phone's protocol messages went with their mechanisms.

## The third review: `06c7ddb3` to `7f9a19a3`

A model that had written none of the changes read every removed or changed line of the fault tests and of the simulator, and compared the syntax tree of each helper that had moved. It also read three earlier edits that expect 202 for 409.
It did not repeat step 3 of the method, and did not review `spec/`.

### Tightened

| test | what was wrong | now |
| --- | --- | --- |
| The two tests of vote-570 in `test_intermittent` | 202 is right for a vector that the phone has sent ([vote-571](../bugs/vote-571-phone-refused-a-vector-that-it-had-sent.md)). But they no longer asserted any refusal, so a phone that never answers 409 passed. | A third vector gets 409 at once. After the decision the second gets it too, and the first stays acknowledged. |
| `test_released_votes::test_refused_vector_is_not_recovered_from_holders_without_the_log` | It waited for `vote: admitted`, which a wiped phone now reports before it sends anything. And it had lost its fault: with a leader that requests the upload before it has the log, it passed, because its phone happened to choose a gateway that reaches the real leader. | It waits for the receipt, and runs with both kinds of gateway. Two of its four cases fail with that mistake. The hook that drops a standby's slices restores its premise, and is accepted. |

### Accepted

| tests or check | verdict |
| --- | --- |
| `test_released_votes::test_displaced_vector…` and `…test_logged_vector_is_recovered…` | They had asserted the wrong 409, and now assert that it is never given. Faults and final assertions are unchanged. |
| `test_own_vote::test_restarted_voter_repeats…` | Weaker in time only: the 409 follows a question to the holders, so the test waits for it. |
| Two tests of `test_lost_servers` | A wiped server follows a minority of outbound-only peers only on the operator's order, so both give it. The faults and later assertions are the same. |
| `test_split_servers::abort_without_old_holders` | Another phone has the same cells. Run on `06c7ddb3`: with the phone whose new cell has the relay, the test fails there too, so the port hides no regression. That is the stated limit of holders that no poll reaches. |
| The liveness core in `phases.py` | Weaker, and needed: it grows to a quorum of the registry and the settings under which an unconfirmed round is confirmed. No limit changed. It also grows after a `Final` that only refuses or defers an order, which is more than needed. |
| `test_commands::test_learning_visit_refuses_another_task…` | The phone now makes one visit first, since its task may be a later one. It still writes no checkpoint and sends no vote. |
| `test_frontend` | The same limits, with two workers. Its wait for released uploads needs two successes in a row. |
| The harness's `check_replies`, up to `eeb85fd2` | It accepts the documented `no_counts` only where the minimum of votes is 1, so missing exponents still fail any other run. |
| `test_command_effects::test_submit_names_an_order…` | Its mock replaces only the time of day, now that the module also waits. The sequences and the assertion are the same. |
| `test_lost_relays::record_chunk_senders` | It ignores the empty chunk that now refuses a request. |
| `gateway/test_fleet_size`, deleted | `clients/test_fleet_size` compares 1,000 with 1,000,000 phones. |
| `test_pacing`, `test_workers`, `test_witness`, `test_storage`, `test_layout`, `test_registry` | They follow renamed code. |
| The `refusal`, fsync, readiness and divergence checks; the former expected failures of hang-222, hang-600 and api-600; `test_divergence`; `test_rounds`; `test_bounded_work`; `tests/formats/networks.py` | Stricter. |

### The seeded bugs

Each wrapper of `8d0e9be2`, of 30 seeded bugs and 5 mistakes of the ledger, was compared with its earlier patch and with the function that it wraps. Each seeds the same bug, and the expected checks, the seed filters and the numbers of runs are unchanged.
Four are not literally the same. The unpolled confirmation and the deletion of unnamed sums now follow the whole function. The ignored cohort minimum and the sum that outlives an abort are seeded one call deeper, where a second caller also gets them.
All 35 were caught on `7f9a19a3` or a later commit.
Only the test that patches survive a rename was deleted, with the patches. A wrapper of a module's function misses a caller that has imported it by name; none of the 35 has such a caller that its patch had reached.

## The fourth review: `79114480` to `2274abc2`

A model that had written none of the changes read every changed line of the existing tests, the simulator and the checkers, after filtering out pure renames. It did not repeat steps 3 and 4 of the method.

| test or rule | change | verdict |
| --- | --- | --- |
| `test_deleted_state` (`79114480`) | It repeats the deletion if the peer has added a file. | The same. `state/` is still deleted whole under a running peer, and the second deletion raises any error. |
| `FAILED_SEEDS`, now `regressions/` | Stored schedules replace 48 seeds and two variants. | The same. On `813e77ec` with only the recorder added, all 33 cases of up to 12 peers replay with their seed's event count and virtual time. The 17 larger ones were not run. |
| `test_old_status_of_a_running_phone…` | Deleted with the stale status that it mocked | Accepted. Its successor blocks every status of a gateway, and asserts both mocked fields. `test_phones_follow_the_task…` still runs a learner on such a phone. |
| `test_new_standby_pulls_the_slices…` | It turns batches off. | The same on that path; `test_lost_zone` bounds the batches. |
| `test_heals::test_fragments_of_returned_holders…` | It records requests from the heal on. | Stricter: the same deadline, no redirection, and all five votes admitted. |
| `fault_check`: the first retained round | An order applies with its round's `Final`. | Accepted; it is the manual's rule, and moves both bounds by that round. |
| `fault_check`: power loss | It also kills a gateway's workers. | Accepted. Other kills still spare them. |
| `fault_check`: `phones_overload` | Skewed load replaces a shared core, and TLS gets more time. | Weaker at first, since nothing required an overload. The rule `overload_not_exercised` now does. |
| `fault_check`: acknowledgements after the faults | Voters without one go first. | Weaker, and accepted: the time limit is the same, and nothing promises a visitor a round that closes at its quorum. Its author had not listed it. |
| The harness's `undocumented_reply`, after seed 8251 had failed it | An invalid vector may get 503 or `round_not_open` from a process that has not served the previous round. | Weaker, and accepted: that peer cannot know the task, and the manual allows both answers. 200 and 202 still fail. |
| `test_released_votes::test_vote_is_recovered_when…`, the simulator's expiry check | One more case; the lower of two quorums | Stricter |
| `test_removals`, `test_late_votes`, `test_requests`, `test_sum_retention`, `test_background_work`, `test_workers` | They follow renamed constants and signatures. | The same |
