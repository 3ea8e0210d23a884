# clients-8: a repeated receipt ended a phone's resubmission

## Found

The tester of the clients, a model. After an abort, a proxy repeated the receipt of the first attempt. The phone never sent its vote again, and the round ended without it.

## Cause

The phone compared the receipt's attempt with that of its stored receipt, not with the open one. The Java client did the same.

## Fix

A receipt of an earlier attempt than the status names is a failure of that server, in both clients.

## Cost

None.

## Test

`tests/clients/test_forged_answers.py::test_phone_rejects_the_receipt_of_an_earlier_attempt[repeated]`, for both.
