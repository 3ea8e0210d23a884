# ret-420: a fold of the open round went on after the round's Final

- **Found:** By simulator seeds 5605, 6239 and 7128, in which a peer refused a message in a phase without faults. No release has the bug.
- **Symptom:** Nothing was lost. For up to 20 s, executors sent the blobs of a sum that no decision could record, beside those of the final tally, and then sent results that their receivers refused.
- **Cause:** A STORE task kept its demand and its subscribers across a decision, and so did the writes of its blobs.
- **Fix:** Both now continue only on a request at the new height. The receipts are kept, so a fold that does go on sends nothing twice.
- **Test:** `test_fold_of_the_open_round_ends_with_the_final` in `tests/simulation/test_folds.py`.
