# disk-4: a foreign database under a leftover WAL was adopted

## Found

The operator and leads testers, both models, copied another peer's or network's backup over a killed peer's `state/`. The peer served foreign labels, or cast the other's vector.

## Cause

SQLite applies a WAL to whichever file has the name. Every commit writes the header row, so the WAL's header hid the file's, and the repair kept each row with a valid checksum. `History` did not check the links.

## Fix

- The main file's header is read without the WAL (`immutable=1`). Another owner ends the start, with no change.
- The same mistake applied to the peer's own older file. The header now records the commit count of the last complete checkpoint, and a
  main file below it counts as wiped. For that, `Storage` runs the checkpoints itself.
- `History` stops at a decision that does not follow the previous one. The peer then counts as wiped, and discards the rows of the other chain.
  That covers a mixture that an earlier release has already adopted.

The owner in each row's checksum was the other option. It would not have covered stored rows, or an older file of the same owner.

## Cost

One more read of the header, and a SHA-256 of each decision, at start.

## Test

`tests/runtime/test_mixed_files.py`, and `test_decision_of_another_chain_is_not_loaded`.
