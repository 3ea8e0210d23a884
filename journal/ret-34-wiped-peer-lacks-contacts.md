# ret-34: a wiped peer could not find the replaced servers

## Found

The tester of server maintenance, a model. After a replacement, a phone whose `state/` was deleted stayed `isolated`.

## Cause

Only `state/` had the addresses that the peer had learned.

## Fix

The peer adds each server that joins to `contacts.json`. Cost: one file replacement on each peer when a server joins.

Open: an enrollment directory that signs offline cannot know later servers; `sign --peer` reads them from the chain.

## Test

`tests/cli/test_removals.py`: `test_wiped_phone_finds_the_server_that_has_replaced_the_first`. `test_enrollment_directory_lists_a_later_server` is expected
to fail without `--peer`.
