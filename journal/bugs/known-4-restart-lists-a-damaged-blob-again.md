# known-4: a restart lists a damaged blob again (open)

- **Found by:** the reviewer of the durability fixes, a model, by reading. A test of the storage shows it; it was not run on real processes.
- **Symptom:** A peer finds a damaged blob file, and restarts before it has fetched it again. The file counts as stored, so by reading `first_missing_round` is null until a read or the periodic check reaches it. No read returns the damaged bytes.
- **Cause:** `BlobFiles.read_row` removes the name only from its index in memory, and a start lists the directory.
- **Considered:** Deleting the file in `read_row` would race with the writer's thread, which may just have replaced it, and would destroy a file after one bad read. The deletion must go through the writer, after a second read. That was not built.
- **Test:** `test_damaged_blob_stays_unlisted_after_a_restart` in `tests/runtime/test_blob_files.py` is expected to fail.
