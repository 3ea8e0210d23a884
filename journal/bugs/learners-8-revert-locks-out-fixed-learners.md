# learners-8: after a revert, no learner with a fixed task can vote

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** After A, B and A, a scikit-learn learner for A stopped with `UnusableTaskError` for B, also with a new checkpoint.
- **Cause:** The training loop took every period in turn.
- **Fix:** It skips a period whose task the learner cannot use, with a warning, unless that is the open one. The checkpoint gets the hash of the last skipped
  round, so that a recovery is still noticed.
- **Cost:** One request for a record at each skip.
- **Test:** `test_learner_with_a_fixed_task_votes_again_after_a_revert` in `tests/changes/test_reverted_tasks.py`.
