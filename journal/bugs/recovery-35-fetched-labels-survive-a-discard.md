# recovery-35: labels that were fetched on demand survived the remedy for a rollback

## Found

The tester of the recovery fixes, a model, on real processes. A running phone had fetched rounds 1 and 2 for its application. After a rollback, the operator named round 3, as the error said. The phone became ready, and served the old rounds 1 and 2.

## Cause

Such rounds are in the label archive, and have no hash in the state. The archive was compared only at the start of the process, not after a discard within it.

## Fix

The second one of [recovery-32](recovery-32-updated-phone-keeps-rounds-of-a-lost-list.md). A hash in the state for each fetched round would have cost a write of the state for each, and could have evicted newer hashes.

## Test

`tests/clients/test_replaced_rounds.py`: `test_label_archive_is_compared_after_a_discard[fetched_on_demand]`.

## Cost

That of recovery-32.
