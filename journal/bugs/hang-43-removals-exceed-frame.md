# hang-43: pending removals exceeded the frame limit

## Found

A model that checked each message type against the frame limit. Ten full requests of 50,000 removals gave a `ChangeRequest` above 48 MiB.

## Cause

The submitter and each forwarder sent all pending removals in one message, and a decision applied all of them.

## Fix

The submitter, each forwarder and the proposer select whole batches, oldest first, up to 16 MiB. The others wait for a later decision.
Recorded removals are no longer sent. A decision applies at most 100,000 removals of registered peers, since accepted ones accumulate.

## Cost

More than about 150,000 removals take several decisions. A batch that waits for 10 minutes is dropped, and `submit` reports that.

## Test

`tests/simulation/test_large_messages.py`: `test_pending_removals_of_ten_full_requests_fit_in_a_frame` and
`test_batches_that_together_exceed_the_frame_limit_are_all_applied`.
