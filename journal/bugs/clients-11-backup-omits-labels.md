# clients-11: the backup of a phone lacked its labels

## Found

The clients tester and the tester of the operator's tools (operator-18), both models. A restored phone had no `state/labels/`, and
no visit fetched those rounds again.

## Cause

`peer backup` had its own list of files, which nobody extended when a phone got its label archive and `newest_server_list.bin`.

## Fix

The list is inverted: the command copies every file of the directory and of `state/`, except the rollback markers, damaged
archives and incomplete files. A directory's files precede its subdirectories, so the labels are at least as new as `phone.bin`.
It also accepts a phone that has a ticket and no `peer.json`.

## Cost

A backup also has any file that the operator keeps at the top of the directory.

## Test

`tests/runtime/test_backup.py::test_backup_of_a_phone_has_all_of_its_files`.
