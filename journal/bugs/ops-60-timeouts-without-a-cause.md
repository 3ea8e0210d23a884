# ops-60: commands timed out without naming the missing quorum

## Found

The tester of the operator's tools, a model. With 2 of 3 servers stopped, `membership submit` failed with "the proposer has not
answered yet". `round vote` named no cause either, and `keys submit` no remedy.

## Cause

A peer that loses its quorum stays `ready`, so it takes the request. The message at the timeout described only that request, and ignored
the `cause` in the status.

## Fix

These messages, and those of a failed fetch of labels or a tally, end with the peer's cause and remedy unless it is healthy. The commands
still wait for their timeout: the peer repeats the request, which takes effect if the quorum returns.

## Test

`tests/cli/test_missing_quorum.py`.
