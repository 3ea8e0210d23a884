# recovery-36: a repeated recovery dropped the revocation of an enrollment key

## Found

The tester of the recovery fixes, a model, on real processes. A recovery with an old operator directory was repeated with the current one. It reported success, and a ticket of a key that was revoked after the backups was valid.

## Cause

An order applies only after those with a lower sequence. The list of the first recovery had overtaken the revocation, and the command compared only the last sequences.

## Fix

The command compares the ledger's orders with the chain's. It signs an overtaken revocation again, fails for an overtaken rotation, and names overtaken enrollments and applied settings orders. Those are not repeated, since they could undo a later order or reuse its indices.

## Test

`tests/operations/test_recovery_lists.py`: `test_second_recovery_repeats_a_revocation_that_the_first_has_overtaken`. The rotation and the settings order have no test.

## Cost

One more pass over the decisions in a recovery whose ledger has such orders.
