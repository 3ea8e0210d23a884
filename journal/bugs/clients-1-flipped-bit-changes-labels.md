# clients-1: one flipped bit changed a phone's labels

## Found

The tester of the clients, a model, on real processes. After one bit of `state/labels/1.npz` flipped, a running phone served 49,996 of 50,000 labels wrong. Another bit ended the process.

## Cause

`numpy.load` reads only as many bytes as the array's header declares. If the damage shrinks the header, it never reaches the end of the member, where `zipfile` checks the CRC. A member that a damaged directory hides became `None`.

## Fix

The ZIP comment is now the SHA-256 of all bytes before it, so the file is still an `.npz`. It is verified before any parsing, and so is the round's number. A file of 0.3.0 is read member by member to the end, and its entries are counted.
A running phone fetches a damaged or unreadable round again. So does `learn visit`, also outside its backlog, where it used to stop for good; if the servers have lost the round, it deletes the file.

The other files: the state has a checksum. `server_list.bin` was never verified, and a flipped `sequence` pinned its addresses; its signature is now checked, and the state's list stands in for it. `newest_server_list.bin` now supplies only fallback addresses.

Not covered: a program that reads the files of `tallynet visit` with `numpy.load` gets no check.

## Test

`tests/clients/test_label_archive.py`: `test_no_flipped_bit_changes_the_labels` flips every bit, in both formats; and the tests of damaged rounds. `tests/clients/test_addresses.py`: `test_damaged_list_file_does_not_pin_its_addresses`.

## Cost

64 bytes and one SHA-256 for each file. One signature check in each visit.
