# disk-304: a backup could lack the sum that its database names

- **Found by:** the independent check, by reading.
- **Cause:** `peer backup` copied the database and then the blobs. If a final sum replaced the open round's in between, the copy had neither that sum nor its votes.
- **Fix:** The blobs are copied before the database, and the new ones after it. A sum that is stored and replaced between those two passes could still be
  missed; the restored peer counts as wiped, and fetches it from the other keepers.
- **Test:** `test_backup_has_a_blob_that_is_deleted_after_the_copy_of_the_database`.
