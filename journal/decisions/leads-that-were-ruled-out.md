# Leads on servers that were ruled out

Ten of the [open leads](open-leads.md) on losses and wrong answers of servers were examined together. Six were real (answers-3 to answers-8), and these four were not.

| lead | why not |
| --- | --- |
| A rollback to 0.3.0 during a stepwise expiry deletes closed sets before their archival. | The server fetches the vote ids from the others, and reports the round as missing until then. `test_server_fetches_the_vote_ids_that_a_rollback_has_deleted_before_their_archival` does that to each server in turn. It deletes the rows itself, and does not run 0.3.0. |
| Voiding a sum that lacks only some blobs loses the others. | They stay, and the tally returns with the missing ones: `test_voided_sum_is_restored_from_its_remaining_blobs_and_a_later_backup`. Meanwhile it is reported as lost, and no row of it is served. |
| `SumEraser` misses a damaged file, which is no longer listed. | The storage deletes it with the next commit: `test_damaged_blob_is_deleted_by_the_next_commit`. |
| A refused order leaves a lower minimum of votes in the server list. | By reading: a list may always understate the minimum, as it does after each order that raises it. The order was checked against every planned task, and `task publish` renews a list that is too low for its task. |

## Reports, upgrades and partial links

| lead | why not |
| --- | --- |
| `quorum_time` is late in a round with faults. | It is the time at which a proposer first counts the quorum, and no peer knows of the quorum earlier. After a silent loss of the proposer it was 3.5 to 4 s late, and otherwise within 0.4 s (simulated). It only lengthens the wait for the target. The manual now defines it. |
| A server of the old release joins in the `Final` that applies an upgrade. | The order stays pending, and the next `Final` refuses it: `test_order_waits_for_a_server_that_joins_with_the_final`. That test fails if the joining servers are left out of `find_unpolled_peers`. |
| Under partial links, a rival proposer finishes checkpoints without the sums that the first has stored. | That costs little: in 292 of 300 simulated runs, the sum was recorded within 132 s. The other 8 had no rival, and showed [hang-1001](../bugs/hang-1001-blocked-proposer-records-no-sum.md). |
| At cluster version 7, a split of six servers into two and four stalls a round. | It ends with the upgrade, so it is in the [manual](../../docs/failure-modes.md#while-030-remains). If the quorum needs the two servers' votes and outbound-only peers reach both sides, all 45 simulated splits stalled for 400 s at version 7, and ended within 99 s at version 8. If all peers vote, each of 135 ended within 41 s at version 7. |

## The operator's tools

| lead | why not |
| --- | --- |
| `cluster recover` skips the withdrawal of orders while the survivor still reports a healthy cause. | The withdrawal does not depend on the cause. `test_withdrawn_order_in_a_survivors_memory_never_applies` passed once without its wait, while that server reported `waiting_for_votes`. |

## Phones

| lead | why not |
| --- | --- |
| A gateway is paused behind a balancer without health checks. | On real processes: seven gateways behind one TCP proxy, and two running phones that were connected to the paused one. They voted 25 to 50 s after the pause, and all 12 votes of six rounds counted, also with every second connection going to the paused gateway. |
| A vote whose upload has begun keeps its report of readiness, even if it is then refused. | By reading: the phone has signed that it can vote on the announced task, which does not depend on that vote. A confirmation carries the same report without any vote. |

## The first round of a task

`Repair._find_undecodable_rounds` did include the first round of a new task, until `f14d58f6` replaced it. Its successor, `LabelRepair._needs_previous_labels`, requires a reference round, which `History.get_reference_round` gives as 0 for such a round (by reading).
