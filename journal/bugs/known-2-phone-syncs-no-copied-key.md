# known-2: a phone never synced its copied directory

- **Found by:** the developer of [core-24](core-24-copied-directory-is-not-synced.md), a model, by reading. A test of the fsync calls showed it; no power loss was run.
- **Symptom:** A phone could enroll and vote while its `peer.key` and ticket were only in the page cache. A power loss would then destroy a registered key.
- **Cause:** The fix of core-24 was in the storage of always-on peers, which a phone does not open.
- **Fix:** Loading a phone syncs the files at the top of its directory and of `state/`, both directories and the parent. Label files are left out: they are verified, and fetched again.
- **Cost:** About 10 fsyncs of unchanged files at each start or visit of a Python phone. Not timed.
- **Test:** `test_phone_syncs_each_file_of_a_copied_directory` in `tests/runtime/test_backup.py`.
