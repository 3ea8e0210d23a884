# learners-1: phones cannot vote after a revert to the first task

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** After the tasks A, B and A, each `learn visit` failed with "the peer's network has another task". The phones were the quorum, so no order could
  apply.
- **Cause:** `Phone` took every application to have the task of the genesis. It reported readiness for it, and never downloaded it. But the command gives its
  learner only the task of the checkpoint.
- **Fix:** `VisitingLearner` sets `has_task_of_phone` to false, so only its own answer counts, and it downloads A like any other task.
- **Rejected:** Asking only the application whenever it accepts task files. The manual says that the first task needs no true `has_task`, so programs that
  follow it would stop voting.
- **Cost:** One download of a task that the phone may have shipped.
- **Test:** `test_phone_votes_after_a_revert_to_the_first_task` in `tests/changes/test_reverted_tasks.py`.
