# api-2: a read with an invalid permission cost a peer its votes

## Found

The clients tester, a model. With `minimum_label_votes` 1, a GET with a permission for reader 9,999,999 made the other
peers close their connections at each retry.

## Cause

No permission is needed in such a network, so none was verified, but it was still copied into each `TaskRequest`.
msgspec checks limits only when it decodes, so only the receiver refused it.

## Fix

Only a permission whose signature was verified is passed on, and it is verified again at each poll, since the key can
rotate. The other values that a request can put on the wire are the vote, the row range, removals and key orders. The
first two have their own checks, and the others are decoded with the wire's types.

## Cost

None expected; not measured.

## Test

`tests/runtime/test_api_failures.py`: `test_unneeded_permission_is_not_sent_to_other_peers`.
