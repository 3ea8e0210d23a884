# min-160: a cut-off minority removed recently enrolled phones, and then finalized

## Found

The tester of sleeping fleets, a model, on real processes. 14 phones joined 6 peers, made one round final with them, and were cut off. The 6 removed
10 of them in small batches without `--confirm-loss`, and finalized three rounds.

## Cause

[min-2](min-2-minority-by-removals.md) counts the silent peers that were removed since the last decided round opened. To omit indices that were revoked
without ever joining, it counted only members of the registry at that time. That also omitted each peer that had joined since.

## Fix

`count_recent_removals` includes the joins of the same decisions, in the count and in whether the fleet had intermittent peers. No format changes.
Finality is stored and is not computed again, so a final round stays final. No other attempt was made.

## Test

`tests/simulation/test_removals.py`: `test_minority_does_not_become_a_quorum_by_removing_recent_joins`. `tests/simulation/test_confirmations.py`:
`test_majority_counts_removed_phones_that_joined_recently_but_no_unused_index`. `test_final_round_stays_final_if_an_upgrade_raises_the_required_count`
checks the upgrade, and passes without the fix too.

## Cost

The limit of about a sixth of a sleeping fleet now also covers removals of new phones in several batches.
