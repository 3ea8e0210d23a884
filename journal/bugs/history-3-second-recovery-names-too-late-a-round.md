# history-3: a second recovery named too late a round

## Found

The tester of recorded histories, a model, on real processes. The tester of the operator's tools found it too (operator-7). After one recovery, a second went back to a later backup of the first chain. Its list named round 4, although rounds 2 and 3 had changed again.

## Cause

The command assumed that the phones' chain extends the restored one.

## Fix

`summarize_chain` also takes the rounds of the lists that the restored chain lacked: those that the recovery's decision has applied, and those that only the ledger has. If the ledger has lost them too, the phone finds the round from the lineages of both lists. It also keeps hashes of its earlier results, and stops if a list still names too late a round. See [the decision](../decisions/list-lineage.md).

## Test

`tests/operations/test_recovery_lists.py`: `test_phone_follows_a_second_recovery_from_a_later_backup`. `tests/clients/test_replaced_rounds.py`, in Python and Java: `test_phone_discards_the_rounds_of_a_lost_recovery`, `test_phone_stops_if_a_list_names_too_late_a_round`.

## Cost

Up to 13 KB in a phone's state.
