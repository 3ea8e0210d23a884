# ret-41: a dead server suppressed the warning of stranded phones

## Found

The tester of server maintenance, a model. `submit` gave no warning, and a phone that woke stayed `isolated`.

## Cause

Every registered server outside the batch counted as a contact.

## Fix

A server that is leaving, or unreachable for the last decision or the proposer, does not count. Cost: without a proposer, `submit` takes 5 s longer.

## Test

`tests/cli/test_removals.py`: `test_stopped_server_does_not_suppress_the_warning_of_stranded_devices`.
