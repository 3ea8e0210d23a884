# ops-101: `audit` failed a correct round if one phone could not fetch its labels

## Found

A developer, a model, while reading a lead of the operator's tester. It was not shown on real processes.

## Cause

A phone fetches old labels on demand, and answers 503 `unavailable` while it is cut off. `_collect_answers` did not expect that error.

## Fix

Such a peer counts as one that has not answered. Its chain is still compared.

The lead itself is unchanged: if the peer that supplies the chain stops during an audit, the command fails and names that peer. It reports no mismatch, and can be repeated.

## Test

`tests/test_audit.py`: `test_phone_that_cannot_fetch_old_labels_counts_as_no_answer`.
