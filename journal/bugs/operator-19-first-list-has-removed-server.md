# operator-19: the first list failed after a server of 0.2.0 was replaced

## Found

The tester of the operator's tools, a model, on real processes.

## Cause

`gateway init` enables every server directory, also a removed one, and `gateway publish` added all of their requests.

## Fix

Without `--add`, it takes only those of registered peers.

## Test

`tests/gateway/test_published_addresses.py`: `test_first_list_omits_the_directory_of_a_removed_server`.

## Cost

None.
