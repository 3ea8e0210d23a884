# ret-12: `first_missing_round` was null on a peer that was not ready

## Found

The history, storage and clients testers, models. A peer with a full disk reported `catching_up`, and null.

## Cause

The driver changed `state` for a failed write or an exclusion, and left the field as the protocol had set it. The protocol also
counted labels and fragments that were written and not yet fsynced.

## Fix

The driver sets the field with the state. Repair counts an unsynced row as missing. The labels of the last round are exempt if the
peer has fsynced them in the proposal that it accepted, so an ordinary round does not set the field.

## Cost

A peer that learns a decision before its own fsync reports that round until the fsync.

## Test

`tests/runtime/test_missing_round.py`, on real processes, and `test_status_is_not_null_before_fetched_labels_are_fsynced`.
