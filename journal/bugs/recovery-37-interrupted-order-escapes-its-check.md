# recovery-37: an interrupted order for signed reads escaped its check

## Found

The tester of the recovery fixes, a model, from reading. The test below then showed it on a real server: a refusable order for signed reads stayed in the ledger, and the next `gateway publish` took it along. Phones of 0.3.0 could then no longer vote.

## Cause

Each command submits all pending orders, and the peer checked only the last one. A `Final` judges the other settings again, but [not this one](../decisions/signed-reads.md#upgraded-networks).

## Fix

The peer checks each new order of a request that requires signed reads. The error names the command that submits or withdraws it.

## Test

`tests/gateway/test_signed_reads.py`: `test_order_of_an_interrupted_command_is_checked_with_the_next_one`.

## Cost

Until that command is repeated, later orders are refused whenever the order itself would be.
