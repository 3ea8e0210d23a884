# clients-13: a phone with a full disk served none of its labels

## Found

The tester of the clients, a model, on real processes. Stored labels got 503, where a peer serves them.

## Cause

After a failed write the phone is restarted, since its memory may be ahead of its disk. The API had nothing to ask meanwhile, and dropped the pending vote.

## Fix

The API keeps the failed phone for reads of its archive, and keeps the first vote for the open round, which it submits once a new phone is ready. Both end with a recovery, a refusal or a contradiction. The archive hides replaced rounds whose files it could not delete.

Records and tallies still get 503 meanwhile: they come from gateways, whose answers can carry a list that the phone must store.

## Test

`tests/clients/test_running_phone_faults.py`: `test_phone_that_cannot_write_serves_its_labels_and_keeps_a_vote`.

## Cost

None.
