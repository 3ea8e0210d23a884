# api-12: two examples voted in an old round

## Found

The clients tester, a model. The Node example printed the labels of round 1 and exited with 0, while round 4 was open.

## Cause

They took `last_final_round` from a peer that was catching up.

## Fix

Both wait for the state `ready`.

## Cost

None expected; not measured.

## Test

`tests/test_client_contract.py`: `test_example_takes_its_round_from_a_ready_peer` runs both as printed.
