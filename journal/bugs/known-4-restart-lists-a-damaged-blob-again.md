# known-4: a restart lists a damaged blob again

- **Found by:** the reviewer of the durability fixes, a model, by reading. A test of the storage shows it; it was not run on real processes.
- **Symptom:** A peer finds a damaged blob file, and restarts before it has fetched it again. The file counts as stored, so by reading `first_missing_round` is null until a read or the periodic check reaches it. No read returns the damaged bytes.
- **Cause:** `BlobFiles.read_row` removed the name only from its index in memory, and a start lists the directory.
- **Fix:** A failed read leaves an empty marker file. A start reads each marked blob, and lists it only if it is intact. So a marker that outlives the repair costs one read, and 0.3.0 ignores it.
- **A bug of that fix** (phonetest-5, found by its second reader, a model): an unlisted file escaped the erasure of a superseded sum, now also after a restart. Such a sum can have a single vote. So the writer's thread reads the file again at the next commit, and deletes it if it is still damaged. A file that cannot be read at all stays until its round expires.
- **Rejected:** Deleting the file at once would race with the writer's thread, which may just have replaced it, and would destroy a file after one bad read.
- **Limit:** On a full or read-only disk the marker cannot be written. Such a peer can store nothing else either.
- **Test:** `test_damaged_blob_stays_unlisted_after_a_restart` in `tests/runtime/test_blob_files.py`.
