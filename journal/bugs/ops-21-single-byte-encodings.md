# ops-21: a roster in another single-byte encoding is misread

## Found

The journal admitted it (`cluster-init.md`).

## Cause

A Windows-1251 file is also a valid Windows-1252 file, which is a documented format. Only cohort names can have such
letters; distinct names stay distinct, but are shown wrongly.

## First verdict

No fix. The bytes do not say which encoding was meant, a few cohort names are too little for a statistical detector, and
refusing Windows-1252 would break documented rosters. `cluster init` prints the cohorts.

## Fix

That verdict was wrong: the choice is not between guessing and refusing the file. The roster is decoded as UTF-8, or by its byte-order mark, with
replacement characters. Only a replacement character in a column that is used is an error, and that names `--encoding`. So Excel's plain CSV still
works if its accents are in ignored columns, and the detector, with its dependency on Beautiful Soup, is gone.

## Test

`tests/cluster/test_roster_encodings.py`.
