# ret-51: an upgrade forgot a removal in progress

## Found

A review of the changelog, by a model. After an upgrade, `pending_removals` was null, as if the server were removed, and its handover ended.

## Cause

Formats 2 and 3 store the leaving servers in each decision, but the signed removal only in the submitter's memory. The proposer
derived the next set from recorded removals alone. Format 1 stores nothing before the decision that applies a removal.

## Fix

A server that the last decision lists as leaving stays so, and its handover continues. The status is `blocked`, and asks for the file again.
Applying the removal without its signature was rejected: a peer that catches up could not tell it from a forged one.

## Test

`tests/formats/test_stored_removal.py`, on networks that f8d2ba2, b31c2cf and 229189c wrote with an abort, an open round and a removal.
