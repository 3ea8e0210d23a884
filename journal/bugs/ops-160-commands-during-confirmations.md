# ops-160: while a round awaited confirmations, `membership list` omitted a peer and `cluster recover` named the wrong round

## Found

The tester of the operator's commands, a model, on real processes. A phone that joined during the wait was missing from the unfiltered list.
`cluster recover` announced the abort of the waiting round, but kept its result and aborted an attempt of the next.

## Cause

Both took `last_final_round + 1` for the round in which the next decision falls. During the wait, that is `last_final_round + 2`. So the phone
had been absent for −1 rounds, which failed the default filter of 0.

## Fix

The count of absent rounds is at least 0. `cluster recover` names the round that it aborts, and says that the waiting one keeps its result.
The other uses of that sum (status, dashboard, attendance, demo and examples) mean the first round that is not final, which is correct.

## Test

`tests/operations/test_unconfirmed_rounds.py`: `test_member_list_has_a_phone_that_joins_during_the_wait` and
`test_recovery_names_the_round_that_it_aborts_and_the_result_that_it_keeps`.
