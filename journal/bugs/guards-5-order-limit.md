# guards-5: after 1,000 orders, nothing could be revoked or recovered

## Found

The tester of the gateways' guards, a model, on real processes. A recovery then ended all signing, since it could not publish its list.

## Cause

Each submission sent all orders since the genesis, so the limit of one message was that of the network's life.

## Fix

A command sends only the orders above the network's sequence, 1,000 at a time. A recovery's decision takes the first 1,000 that the chain lacks, and the rest go with its list.

A recovery still fails with `invalid_signature` if over 1,000 orders lie between the backup and a rotation of the operator key.

## Test

`tests/operations/test_recovery_lists.py`: `test_orders_beyond_one_message_are_applied_and_recovered`.

## Cost

One request for the status before each submission.
