# ret-37: a timeout had the words of a refusal

## Found

The tester of server maintenance, a model. A batch that `submit` had called not accepted was applied, although another had followed it.

## Cause

A new batch withdraws only refused ones, but the command printed one message for a refusal and a timeout.

## Fix

A timeout says that the batch can still take effect. Withdrawing undecided batches was rejected: it would bring back ret-14, and a
proposer may already have proposed one.

## Test

`tests/cli/test_removals.py`: `test_timeout_is_neither_a_success_nor_a_refusal`.
