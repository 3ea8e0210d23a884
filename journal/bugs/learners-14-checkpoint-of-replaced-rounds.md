# learners-14: `learn visit` accepts a checkpoint of replaced rounds

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** If a phone's last vote before a recovery was in the first round of a task, its model kept the void labels, and never learned the real ones.
- **Cause:** Entering a task cleared the checkpoint's decision hash, and a checkpoint without one is not compared.
- **Fix:** The checkpoint's round and hash now change only together, from an archived result.
- **Same mistake elsewhere:** The comparison was also skipped if the archive lacked the checkpoint's round, as after a recovery and a backlog; a visit now
  fetches that round. A new training loop skipped to its task without a hash, and now stores one.
- **Left:** A checkpoint that 0.3.0 has stored without a hash gets one with its next round.
- **Cost:** None in an ordinary visit.
- **Test:** `test_checkpoint_in_the_first_round_of_a_task_is_compared_with_the_chain` in `tests/changes/test_reverted_tasks.py`.
