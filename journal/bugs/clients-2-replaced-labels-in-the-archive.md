# clients-2: a running phone served replaced labels from its archive

## Found

The tester of the clients, a model, on real processes. A visit of another application was the first to get the recovery's list.

## Cause

Only the visit's application was told to discard rounds, and the archive belonged to another one.

## Fix

`PhoneDirectory` purges the archive before it writes a state of a new generation, whoever visits. A running phone also compares a file with the hash that its state has for that round. An archive that is ahead of the state, as after the loss of that file, is compared with the servers.

## Test

`tests/clients/test_replaced_rounds.py`: `test_visit_of_another_application_purges_the_label_archive`, `test_label_archive_that_outlives_the_state_is_compared_too`.

## Cost

A listing of the archive in each visit.
