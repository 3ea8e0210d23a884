# retest10-5: a second recovery repeated a quorum that was refused after the first (open)

- **Found by:** the tester of the settings across a recovery, a model, on real processes.
- **Symptom:** A quorum of 100% had applied. A recovery repeated it, and the next `Final` refused it, as the ledger saw. A second recovery repeated it again, and it applied.
- **Cause:** `effective_sequences` of the ledger only grew.
- **Tried:** In `1be76863`, a merged refusal removed the sequence, so that the newest chain's verdict counted. A further tester, a model, showed a stall (retest13-1), and the change was undone.
  A quorum of 100% was pending in the backup, and it and its correction to 80% applied. After the first recovery, a round refused both. The second then withdrew the correction, but cannot withdraw what the backup has, so 100% applied.
- **Not tried:** Repeating a refused correction only if the backup has a pending order on the same setting.
- **Test:** `test_second_recovery_withdraws_a_quorum_that_was_refused_after_the_first` in `tests/cluster/test_withdrawal.py` is expected to fail.
