# backup-40: a backup succeeded without deleted blob files, and could repeat for ever

- **Found by:** a lead from reading, which the developer of the operator's tools, a model, reproduced with the real command.
- **Symptom:** With `state/blobs/`, one round or one file deleted, `peer backup` exited with 0. A stopped server has no status that could show the loss.
- **Cause:** Nothing outside `blobs/` recorded that those files had existed.
- **Fix:** The commit counter also has the number of blob files, and the backup fails if it finds fewer. A start resets that number, since the status then reports the round. The counter's commit count is repeated beside it, so a value that release 0.3.0 has left behind is ignored.
- **Rejected:** Comparing the copy with the sums of its chain. It would refuse every backup of a server that is still fetching a share, and all backups for 100 rounds after a lost tally.
- **Also:** The snapshot was repeated while a decision fell into each listing. It now fails after 100 listings. Only a stub has shown that; no real run has.
- **Limit:** A directory has [no count before format 8](upgrade-40-two-stored-forms-lack-their-version.md).
- **Cost:** 32 more bytes in the counter's existing write, and one more listing for each backup.
- **Test:** `test_backup_fails_if_blob_files_were_deleted` and `test_backup_gives_up_if_each_snapshot_meets_a_decision` in `tests/runtime/test_backup.py`.
