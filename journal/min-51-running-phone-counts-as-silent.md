# min-51: the removal of a running phone is refused

## Found

A lead of a tester, a model. With one server and three intermittent phones, the removal of a running one is refused, since it "may only be cut off".

## Cause

No poll reaches an intermittent peer, so the guard of min-2 counts each as silent. It matters for about a sixth of the fleet or more.

## Fix

Open; `revoke --confirm-loss` removes the phone. Neither its vote nor its confirmation can serve as evidence: both can predate a
partition, and min-2 would return. Not tried: a poll that makes each cell's leader ping the phones of the batch.

## Test

`tests/simulation/test_removals.py`: `test_running_phone_is_removed_without_a_confirmation`, expected to fail.
