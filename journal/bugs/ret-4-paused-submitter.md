# ret-4: a paused submitter ended the handover

## Found

The membership tester, a model. A decision without a current request emptied `leaving`. When the request returned, the
server counted as dead.

## Cause

An accepted removal existed only in the memory of the peer that was given it.

## Fix

`Decision.accepted_removals` records the signed removal. The keyring keeps it until a decision applies it, so a rotation
does not void it. The proposer's candidates work on it without a request.

## Cost

Decisions have one more field. An accepted removal cannot be withdrawn. A removal that was in progress under an earlier
release is not in the chain: its peer stops being leaving, and it must be submitted again.

## Test

`tests/simulation/test_removals.py`: `test_accepted_removal_needs_neither_its_submitter_nor_its_key`.

## Options and wrong guesses

Trusting the unsigned `leaving` of the previous decision was rejected: a forged history could then remove any peer.
