# outside-3: the procedure for a lost volume silently disabled the gateway

## Found

The tester of outside assumptions, a model. After three of seven servers were restored as the manual said, all were ready, and no
phone got a certificate.

## Cause

The manual named three files, and a gateway has three more. A server did not compare its role with the server list.

## Fix

The manual names all six. A listed server without a gateway logs `gateway_not_signing`, exports `tallynet_gateway_signing 0`, for
which there is an alert, and reports a `first_missing_round`, so the next replacement waits.

## Cost

None.

## Test

`tests/gateway/test_processes.py::test_listed_server_that_has_lost_its_gateway_files_says_so`.
