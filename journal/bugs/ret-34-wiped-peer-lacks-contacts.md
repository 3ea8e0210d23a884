# ret-34: a wiped peer could not find the replaced servers

## Found

The tester of server maintenance, a model. After a replacement, a phone whose `state/` was deleted stayed `isolated`.

## Cause

Only `state/` had the addresses that the peer had learned.

## Fix

The peer adds each server that joins to `contacts.json`. Cost: one file replacement on each peer when a server joins.

`membership install` replaced that file, so the certificates of an offline signer erased what the peer had learned. It now merges them.

Open, and no fix is possible: an enrollment directory that signs offline cannot list later servers. Its output depends only on its
files and the request, and neither changes when another key signs a server. The device can dial only the addresses in that output, and
no directory service exists. It joins while one of those servers runs, even a removed one. `submit` now names each enrollment key
whose last known server a batch removes; one `sign --peer` updates its directory. Rejected: letting the operator's `sign` write to the
enrollment directories, which belong on other machines, and requiring `--peer`, which ends offline signing.

## Test

`tests/cli/test_removals.py`: `test_wiped_phone_finds_the_server_that_has_replaced_the_first`. `test_enrollment_directory_lists_a_later_server` is expected
to fail without `--peer`. `test_device_that_is_signed_offline_joins_through_a_removed_server` shows the rest.
