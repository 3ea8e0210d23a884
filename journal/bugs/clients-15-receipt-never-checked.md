# clients-15: a receipt was never checked after one failed check

## Found

The tester of the clients, a model, on real processes. The confirmation of a final round failed in a visit that then voted, and that receipt was never compared with its result.

## Cause

Both clients stored one unchecked receipt, which the next one overwrote.

## Fix

They keep 32, and check the newest four in each visit that can vote. More would use up the burst of 32 requests that a vote's parts need. The one receipt in a state of 0.3.0 is taken over.

## Test

`tests/clients/test_stored_state.py`: `test_each_receipt_is_checked_after_failed_checks`, in Python and Java.

## Cost

About 1 KB of state for each unchecked receipt.
