# ops-30: `keys submit` hid a skipped revocation

## Found

The operator tester, a model, as a lead from reading. The project's test then showed it.

## Cause

Orders apply in the order of their sequence, so one from another copy of the ledger can overtake a pending one. The peer
and the command checked only the last order of the file.

## Fix

After the decision, the command checks every order of the file, and fails with the first that was skipped.

## Cost

One request for each earlier order.

## Test

`tests/cli/test_command_effects.py`: `test_submit_names_an_order_that_another_ledger_has_overtaken`.
