# ops-9: `audit` failed a correct round

## Found

The operator tester, a model. Two hosts of the roster had the same `api_port`, as in the manual.

## Cause

The local peer on that port could not prove the remote peer's token, and the error ended the audit.

## Fix

Such a peer counts as not answering, as the report says.

## Cost

None expected; not measured.

## Test

`tests/cli/test_command_effects.py`: `test_audit_skips_a_peer_of_another_host_with_the_same_api_port`.
