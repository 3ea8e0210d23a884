# core-25: after a kill, a blob counted as stored before its name was fsynced

- **Found by:** a tester of the core, a model, by reading. It was not shown on real processes: it needs a kill between a rename and the directory's fsync, and then a power loss before the file system commits by itself.
- **Symptom:** The restarted server lists the blob, so it can confirm a share that the power loss then takes.
- **Cause:** A start took every name in `state/blobs/` for durable. The database and the phones' states already repeat that fsync. A server skips the sync of its whole directory if its disk is proven current, which it is after a kill.
- **Fix:** A start fsyncs the directories of the blobs.
- **Cost:** One fsync of an unchanged directory for each retained round, at each start.
- **Test:** `test_start_syncs_the_directories_of_the_blobs_that_it_lists` in `tests/runtime/test_blob_files.py`.
