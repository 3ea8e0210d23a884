# ops-12: `sign` created a cohort from another letter case

## Found

A tester of an earlier trial, a model. The roster refuses that.

## Cause

Only the roster compared spellings.

## Fix

`sign` compares a new cohort with those of the genesis, the ledger and the batch, by the roster's rule. A spelling that
a peer already has stays valid.

## Cost

An enrollment key's ledger has only the contacts and its own devices, unless `sign` gets `--peer`.

## Test

`tests/cli/test_command_effects.py`: `test_second_spelling_of_a_cohort_is_refused`.
