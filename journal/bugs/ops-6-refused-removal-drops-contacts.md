# ops-6: a refused removal dropped its servers from all later contacts

## Found

The operator tester, a model. No new device could find the network, and no command undid it.

## Cause

The ledger had one set for signed and for applied removals.

## Fix

It records the applied ones separately, from the decisions. Only they end a contact; a signed removal moves it to the
end of the list.

## Cost

A ledger that has seen no decision, or was written by an earlier release, lists removed servers as contacts too. A
device pings those in vain.

## Test

`tests/cli/test_removals.py`: `test_server_stays_a_contact_until_a_decision_has_removed_it`.
