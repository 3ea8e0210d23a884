# leads-1: one newer backup made a recovery erase the votes of a tally

## Found

The tester of suspected losses, a model. Seven of eight backups had all votes of a round. The eighth had the decision that records
its sum, and one share. After the recovery, the tally was lost.

## Cause

A server erased its votes on learning of that decision. The keepers had fsynced the sum when it was recorded, but a restore takes
disks back to before that. An outbound-only peer with the later decisions has the same effect.

## Fix

No server erases before it has the newest decision. If its disk is restored, or a recovery follows the recording, it first
collects inventories until they show that each blob can be rebuilt. If all servers have answered and one cannot, a decision voids
the sum, and the round is folded again. See [the decision](../decisions/sums-after-restores.md).

## Cost

Three message types and a field of `Decision`, in cluster version 8; until `cluster upgrade`, a keeper keeps its votes while it lacks its
share, and the tally is unreadable. An
ordinary round sends none of them. A restarted server erases only once a quorum has confirmed its chain.

## Test

`tests/simulation/test_restored_sums.py`: `test_votes_of_older_backups_replace_a_recorded_sum_that_is_lost`,
`test_tally_is_lost_if_neither_its_sum_nor_its_votes_suffice` and `test_only_a_restored_server_checks_a_sum_before_it_erases`.
