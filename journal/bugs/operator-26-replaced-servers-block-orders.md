# operator-26: a network without phones could not lower two settings after replacing its servers

## Found

The second tester of the operator's tools, a model, on real processes. `settings set` failed because the list would have no server, and `gateway publish --add` because it would have no old URL.

## Cause

Every network has a list, whose minimum and quorum must be lowered first. Without phones, all its servers can be removed.

## Fix

If all listed servers are removed and no phone is known, the next list keeps their entries, and changes only its settings. That leaves the acceptors' check of an order as it is, so it needs no cluster version. A list needs an old URL only while one of the old servers is registered.

## Test

`tests/operations/test_recovery_lists.py`: `test_network_without_phones_outlives_its_listed_servers`.

## Cost

None.
