# admin-2: a backup accepted a damaged phone state or TLS key

- **Found by:** the third tester of the operator's tools, a model, on real processes.
- **Symptom:** `peer backup` exited with 0 for a flipped bit in `state/phone.bin`, and for a truncated `gateway.key`. The restored phone could not visit, and the restored server exited.
- **Cause:** The backup verified the database, the blobs and the peer's key, and only copied the other files.
- **Fix:** It first reads the TLS key and certificate, the ticket and the phone's state as a start does. A phone's label and task files are still only copied: the phone checks each against its digest before use, and fetches it again.
- **Test:** `test_backup_fails_if_a_file_that_no_start_repairs_is_damaged` in `tests/runtime/test_backup.py`. The test of clients-11 there now has a real state, in place of text.
