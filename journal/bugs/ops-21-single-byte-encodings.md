# ops-21: a roster in another single-byte encoding is misread (open)

## Found

The journal admitted it (`cluster-init.md`).

## Cause

A Windows-1251 file is also a valid Windows-1252 file, which is a documented format. Only cohort names can have such
letters; distinct names stay distinct, but are shown wrongly.

## Fix

None. The bytes do not say which encoding was meant, a few cohort names are too little for a statistical detector, and
refusing Windows-1252 would break documented rosters. `cluster init` prints the cohorts.

## Test

`tests/cluster/test_roster_encodings.py`, which is expected to fail.
