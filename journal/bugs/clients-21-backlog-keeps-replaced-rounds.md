# clients-21: a visit with a backlog keeps the labels of replaced rounds

- **Found by:** the second tester of the clients, a model.
- **Symptom:** After a recovery, `learn visit --backlog 2` accepted a checkpoint that had learned replaced rounds, and voted.
- **Cause:** The checkpoint's decision was compared only if the archive had its round. The recovery had deleted that file, and the backlog skipped it.
- **Fix:** A visit always fetches the checkpoint's round, as for [learners-14](learners-14-checkpoint-of-replaced-rounds.md). If its labels are lost, the
  learner gets the decision hash of its certificate.
- **Cost:** One or two requests, and only if the archive lacks that round.
- **Test:** `test_checkpoint_is_compared_with_a_round_that_the_archive_lacks` in `tests/changes/test_reverted_tasks.py`.
