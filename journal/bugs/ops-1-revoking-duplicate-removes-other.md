# ops-1: revoking a duplicate removed the registered device

## Found

The operator tester, a model. A restored ledger had issued an index twice. The refused device reported
`duplicate_index`, and revoking its index, as the manual allowed, removed the other device for good.

## Cause

`revoke` takes an index, and the ledger had only the registered key for it. No signer can know of a certificate that a
lost ledger has issued. Only the peer that refused the second device had seen both.

## Fix

That peer stores the index, and reports it in every poll. The proposer refuses a batch with such an index unless its
removal was signed with `--force`, which already had this meaning for duplicates that the ledger knows. The refused
device's remedy also says not to revoke its index.

## Cost

One row on the refusing peer, and an empty set in each reply to a poll. The guard needs that peer to answer the poll
with its disk.

## Test

`tests/cli/test_command_effects.py`: `test_revoking_the_index_of_a_refused_device_removes_no_other`, with a restart of
all peers in between.

## Attempts and wrong guesses

Skipping indices after a restore was rejected: a restore of the whole directory cannot be detected, and no gap is known
to be large enough. Requiring a key for every removal would have broken `list --absent-rounds | revoke`. The first
version reported the set only while a server was leaving, because the evidence has a shorter form otherwise; the test
showed that.
