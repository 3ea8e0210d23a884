# recovery-32: a phone that was updated between two recoveries kept replaced labels

## Found

The tester of the recovery fixes, a model, on real processes. A phone of 0.3.0 followed a recovery and was updated. A second recovery, from later backups and an old operator directory, named round 3. The phone kept the round 2 of the first recovery, and served it.

## Cause

A state of 0.3.0 has neither a lineage nor hashes, which are the two checks of [the phone](../decisions/list-lineage.md). The discard also dropped its only certificate.

## Fix

- A phone that leaves a list without a lineage for another one of the same sequence also discards from the first one's `first_replaced_round`, in Python and Java. A discard from round 1 would cover earlier lost lists too, but would cost every such learner its model.
- The Python phone takes the hash of its archive's newest file whenever the state has none that is as new: at its start, and after each discard. If that file is older than the last final round, it requests that round's certificate.

## Test

`tests/clients/test_replaced_rounds.py`: `test_phone_discards_the_rounds_of_a_lost_list_without_a_lineage` and `test_label_archive_is_compared_after_a_discard`.

## Cost

One label file is read after a discard, and at most one more request is sent in a visit until the next result.

## What remains

From reading: a state of 0.3.0 without a label archive, as in Java, has nothing to compare if the lost recovery was an earlier list than the one that it holds.
