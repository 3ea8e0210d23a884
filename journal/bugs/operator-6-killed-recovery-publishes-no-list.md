# operator-6: after a killed recovery, no list was published

## Found

The tester of the operator's tools, a model, on real processes. The backups predated the first phone. `cluster recover` was killed after its decision, and its repetition said that no recovery was needed. Phones kept the replaced labels.

## Cause

The chain recorded a due list only if it had phones, so only the killed process knew of the recovery. And a phone compared its last result only with the next one, which an idle network and a `backlog` never serve.

## Fix

From cluster version 8 on, the command counts every recovery decision that no list follows. An earlier one without phones does not count, since it may be months old, and phones would discard all rounds since. Each answer without the next result has the hash of the phone's last round, and a phone that finds another one fetches the certificate. A running phone also compares its result after each failure of its held request, since a chain of the same length changes no status (`tests/simulation/test_replaced_phone_state.py`).

## Test

`tests/operations/test_recovery_lists.py`: `test_retry_publishes_the_list_although_the_restored_chain_has_no_phone`. `tests/clients/test_replaced_rounds.py`, in Python and Java: `test_phone_compares_its_last_result_in_each_visit`.

## Cost

37 bytes in such an answer; one more request at a gateway of 0.3.0. A gateway keeps 32 bytes of hash for each round that was asked for. A network without phones now publishes a list in a recovery too.
