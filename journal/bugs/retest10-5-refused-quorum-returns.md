# retest10-5: a second recovery repeated a quorum that was refused after the first

- **Found by:** the tester of the settings across a recovery, a model, on real processes.
- **Symptom:** A quorum of 100% had applied. A recovery repeated it, and the next `Final` refused it, as the ledger saw. A second recovery repeated it again, and it applied.
- **Cause:** `effective_sequences` of the ledger only grew.
- **Fix:** A merged refusal removes the sequence, so the newest chain's verdict counts.
- **Test:** `test_second_recovery_withdraws_a_quorum_that_was_refused_after_the_first` in `tests/cluster/test_withdrawal.py`.
