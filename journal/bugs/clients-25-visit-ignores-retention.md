# clients-25: visits ignored `retained_label_rounds`

## Found

The second tester of the clients, a model, on real processes. With a limit of 2, `tallynet visit` kept all 20 rounds.

## Cause

The limit was an argument of the archive, which one of its three users passed.

## Fix

The archive reads it from `peer.json`. For a learner it also keeps the checkpoint's round and all later ones.

## Test

`tests/clients/test_label_archive.py`: `test_retention_keeps_the_rounds_that_a_learner_needs`.

## Cost

None.
