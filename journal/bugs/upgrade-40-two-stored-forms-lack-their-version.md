# upgrade-40: two new stored forms were written at cluster version 7

- **Found by:** the lead, a model, from reading. No failure of release 0.3.0 was seen.
- **Symptom:** At cluster version 7, `state/peer.sqlite-commits` had 64 bytes instead of 32, and a recovery wrote `state/recovery-heights.json`.
- **Cause:** The fixes of [backup-40](backup-40-deleted-blobs-pass-the-backup.md) and [recovery-44](recovery-44-restart-forgets-an-adopted-ballot.md) relied on 0.3.0 ignoring both. A file outside the database needs the new version too.
- **Fix:** The counter has the blob count only in a commit of format 8, and the heights are stored only at cluster version 8.
- **Cost:** Both bugs remain until `cluster upgrade`; `docs/failure-modes.md` lists them.
- **Test:** `test_commit_counter_has_the_blob_count_only_from_format_8` in `tests/runtime/test_backup.py`, and `test_ballot_heights_are_stored_only_from_version_8` in `tests/runtime/test_recovery_route.py`.
