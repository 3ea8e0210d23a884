# disk-190: a backup made as the manual said lost about 100 final rounds

- **Found by:** the tester of the operator's tools, a model, on real processes, in 7 of 7 runs with rounds back to back.
- **Symptom:** `state/` of 3 running servers was archived with `tar`. After the restore, the network continued after round 63, although round 163 had been final.
  `cluster recover` warned only of rounds on stopped peers and lost disks.
- **Cause:** The manual did not say to stop the peer. A checkpoint during the copy tears it, the chain ends at the first lost decision, and a recovery deletes the rows after that gap.
- **Fix:** The manual and the upgrade steps say to stop the peer. `cluster recover` compares the last stored decision with the peer's height, and names the gap and the number of rounds after it.
  A torn copy that lacks recent labels has a way out through [ops-190](ops-190-lost-labels-block-recovery.md). Rows that no copy has cannot be restored.
- **Test:** `test_recovery_names_the_decisions_after_a_gap` in `tests/operations/test_lost_labels.py`. `tests/operations/test_restores.py` restores backups of stopped peers.

## Second fix

A warning is no fix. `tallynet peer backup` copies the database in one read transaction of SQLite's online backup, gives the copy a stamp that matches no
file, and opens it as a starting peer would. It refuses a copy with fewer commits than the source's counter had at the start. The output is a whole peer
directory, so one backup also has the key that a total loss needs. A stepwise backup was not used: SQLite restarts it after each commit of another process.
A copy that another tool has torn counts as wiped, like [every copy](../decisions/commit-marker.md). Tests: `tests/runtime/test_backup.py`.
