# operator-5: phones ignored a recovery's list that reused a sequence

## Found

The tester of the operator's tools, a model, on real processes. The servers and the operator's directory were restored to before a `gateway publish`. The recovery issued a second list 2. Phones kept the old round 2, and their visits exited with 0.

## Cause

Phones and gateways compared lists only by their sequence, which a restore takes back.

## Fix

A list has an issue time, which the phone names in each request. A gateway that lacks that list sends its own, and the phone adopts it if the operator has issued it later. See [the decision](../decisions/list-lineage.md).

## Test

`tests/clients/test_replaced_rounds.py`, in Python and Java: `test_phone_leaves_a_list_that_a_restore_has_lost`, `test_phone_with_a_later_list_stops_until_the_operator_publishes_one`, `test_phone_gives_up_no_result_for_a_replayed_or_unsigned_list`.

## Cost

12 bytes in a list, 14 more for each recovery, and up to 21 bytes in a request. Phones of 0.3.0 still have the bug.
