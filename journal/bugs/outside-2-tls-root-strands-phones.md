# outside-2: a published TLS root disconnected phones for good

## Found

The reviewer of assumptions about outside software, a model, on real processes. Python 3.11 refused an intermediate authority, and 3.13 a root without keyUsage; Java accepted both. The phone had stored the list, so it could not fetch a corrected one.

## Cause

The verification flags were the defaults of the Python version. `gateway publish` checked nothing, and a phone kept only its newest addresses.

## Fix

The Python phone sets its flags. `publish` refuses a file with several certificates, an intermediate and an expired one. It also connects to the gateways as a phone does, and refuses a list under which all that it reaches fail. Both clients keep fallback addresses: see [the decision](../decisions/fallback-addresses.md).

## Test

`tests/clients/test_addresses.py`: `test_both_clients_accept_the_same_authorities` and `test_phone_gets_the_list_that_corrects_an_unusable_one`. `tests/gateway/test_published_addresses.py`: the tests of the root and of the change of authority.

## Cost

`publish --add` and a change of the authority make one TLS connection, and wait 4 s for each URL that drops it.
