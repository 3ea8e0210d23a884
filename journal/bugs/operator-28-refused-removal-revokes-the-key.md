# operator-28: a refused removal blocked the phone's ticket and every import with its key

## Found

The second tester of the operator's tools, a model, on real processes. The network had refused the batch, and the phones were still registered.

## Cause

The signer took every signed removal for a revocation.

## Fix

`Signer.check_not_revoked` refuses a key whose removal is in a decision. Without a running peer it also refuses one that is only signed, and says so. The address of such a server can still be given to a new one, so that both orders can be signed before either is submitted.

## Test

`tests/gateway/test_import.py`: `test_removal_that_no_decision_has_revokes_no_key`.

## Cost

None.
