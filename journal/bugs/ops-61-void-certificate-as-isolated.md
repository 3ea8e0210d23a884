# ops-61: a phone that the servers refused reported `isolated`

## Found

The tester of the operator's tools, a model. After a backup, a phone joined and the operator key was rotated. All servers were restored and
recovered while the phone slept. It then reached them, but advised restoring its connectivity; without `state/`, it advised waiting.

## Cause

The recovery reverts the join and repeats the rotation, which voids the certificate. The servers refused it like an unknown key, and
the phone counts that as a failed connection. Any device that first started after its signing key had ended also waited for ever.

## Fix

A peer refuses a certificate that was valid under an earlier key with its own reason. The device reports the cause `void_certificate`, whose
remedy is a renewed certificate, and stops dialling. One refusal suffices: a join precedes the order that ends its key, so a lagging peer
that has the order also has the join.

The first remedy named only that renewal. The tester of the fixes, a model, found that it fails for a revoked enrollment key, whose
directory repeats the void certificate. Such a device needs a new request.

With the rotation before the join, the phone reports `diverged`, and that remedy works. If the operator's directory was restored too, the
signing key is lost, and the phone then stays `not_registered`; that remedy now names a new request.

## Test

`tests/operations/test_reverted_changes.py`: `test_reverted_join_with_a_rotated_key_has_a_working_remedy` and
`test_reverted_join_with_a_revoked_key_has_a_working_remedy`. `tests/cli/test_keys.py`:
`test_example_enrolls_devices_that_outlast_their_key`, for a revoked enrollment key.
