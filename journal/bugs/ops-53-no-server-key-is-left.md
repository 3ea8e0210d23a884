# ops-53: the manual's backups could not restart a network that had lost every server

## Found

The operator tester, a model, followed the manual, and deleted the directories of all 3 servers. `cluster recover` advised "a server such as peer None".

## Cause

A recovery runs on a registered server, and the manual kept no copy of a server's key.

## Fix

The manual now keeps each server's identity files once, and the refusal names them. A recovery that registers a new server was not built: no device would
know its address, and it would be a second way into the registry.

## Test

`tests/operations/test_lost_servers.py`: `test_copy_of_one_identity_restarts_a_fleet_that_has_lost_every_server`.
