# clients-5: a phone was stranded on a recovery's list

## Found

The tester of the clients, a model, on real processes. A retired server sent four lists. The phone stored the recovery's, dropped the later ones, and then knew only dead URLs.

## Cause

Each list was stored by itself, and a recovery's restarted the visit.

## Fix

The phone follows all lists of that server in memory, also over several answers, and stores the last with the lowest replaced round in one write.

## Test

`tests/clients/test_replaced_rounds.py`, in Python and Java: `test_phone_stores_no_list_between_its_own_and_the_newest`.

## Cost

An interrupted sequence of answers begins again.
