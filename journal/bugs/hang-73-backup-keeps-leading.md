# hang-73: a backup leader kept duelling with the leader after its cause had ended

## Found

A search of new simulator seeds: in seed 600289, an idle open round exceeded its budget of messages. A developer, a model,
traced it. Two leaders of one cell had reached ballot 737, each with an fsync on every holder.

## Cause

The proposer also sends its `CloseRequest` to each peer that has recently reported. A backup that had just stopped leading took
that answer for a request to lead, and reported again. A guard against this loop covered only a backup that was still leading.

## Fix

Such a copy has `is_answer`, as a report has, and never asks its receiver to lead.

## Test

`tests/simulation/test_long_rounds.py`: `test_backup_stops_leading_once_no_peer_asks_for_it`.
