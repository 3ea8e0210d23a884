# learn-6: A checkpoint of rounds that were decided again was accepted

- **Found by:** the learners tester, a model.
- **Symptom:** After all peers were restored from a backup, round 2 got other labels. The learner kept the old ones and
  went on.
- **Cause:** A checkpoint named the network and the round, but no decision.
- **Fix:** Checkpoint format 2 has the `decision_hash` of its round. The loop compares it with the peer's record before
  it loads the checkpoint, before each submission, and after it has fetched the labels. At start, a ready peer gets 30 s
  to show that round, since a restart of all peers can reopen the last one for a moment; waiting for the whole timeout
  would have hidden the cause for up to 7 days.
- **Cost:** Resuming needs a ready peer. A checkpoint of format 1 has no hash until its next round, so only its round's
  finality is checked.
- **Test:** `test_checkpoint_of_rounds_that_were_decided_again_is_refused` and the three after it in
  `tests/learning/test_loop_recovery.py`.
- **Reproduction:** The script's restore now stops the network (disk-1), so it runs `cluster recover` before round 2 is
  decided again, as does `tests/operations/test_recovered_forks.py`.
