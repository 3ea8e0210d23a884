# ret-50: no warning of a stranded phone if an enrollment key signed the new servers

## Found

The tester of the operator's tools, a model. `submit` gave no warning, and a phone that woke stayed `isolated`.

## Cause

`list_stranded_peers` took a lower index for an earlier certificate. An enrollment key signs its reserved range at any later time.

## Fix

`/v1/members` lists the ranges. A server that an enrollment key has signed counts as a contact only for the higher indices of that range.
Cost: the warning also names devices that a `sign --peer` has informed.

## Test

`tests/cli/test_removals.py`: `test_server_of_an_enrollment_key_is_known_only_in_its_range`.
