# Leads on servers that were ruled out

Ten of the [open leads](open-leads.md) on losses and wrong answers of servers were examined together. Six were real (answers-3 to answers-8), and these four were not.

| lead | why not |
| --- | --- |
| A rollback to 0.3.0 during a stepwise expiry deletes closed sets before their archival. | The server fetches the vote ids from the others, and reports the round as missing until then. `test_server_fetches_the_vote_ids_that_a_rollback_has_deleted_before_their_archival` does that to each server in turn. It deletes the rows itself, and does not run 0.3.0. |
| Voiding a sum that lacks only some blobs loses the others. | They stay, and the tally returns with the missing ones: `test_voided_sum_is_restored_from_its_remaining_blobs_and_a_later_backup`. Meanwhile it is reported as lost, and no row of it is served. |
| `SumEraser` misses a damaged file, which is no longer listed. | The storage deletes it with the next commit: `test_damaged_blob_is_deleted_by_the_next_commit`. |
| A refused order leaves a lower minimum of votes in the server list. | By reading: a list may always understate the minimum, as it does after each order that raises it. The order was checked against every planned task, and `task publish` renews a list that is too low for its task. |
