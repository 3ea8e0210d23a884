# ret-36: an unrecorded `--confirm-loss` was reported as recorded

## Found

The tester of server maintenance, a model. Three leaving servers of five died, and `submit` exited with 0 at its timeout.

## Cause

The state `submitted` counted as success if an earlier removal of those peers was recorded.

## Fix

At the timeout, only `accepted` is a success. Cost: repeating a recorded batch fails while no proposer answers.

That left a `--timeout` above 600 s: the peer drops the batch, and its status then describes the earlier removal as `accepted`.
`submit` now requires a decision after the submission that records the confirmation, and otherwise reports the batch as dropped.

## Test

`tests/cli/test_removals.py`: `test_timeout_is_neither_a_success_nor_a_refusal` and
`test_dropped_confirmation_is_not_reported_as_recorded`.
