# clients-24: a slow learner with a bridge fails at a switch

- **Found by:** the second tester of the clients, a model.
- **Symptom:** A learner that missed the last round of a task exited with `ClassRangeError`, if the next task had fewer classes.
- **Cause:** It sized the bridge's part of its vote with the class count of a new status.
- **Fix:** It uses that of its own task.
- **Also fixed:** A lead of the same tester: a learner that skips to its task voted in that task's first round even if `run_until` named an earlier one. It now
  returns. `test_new_learner_does_not_vote_beyond_its_last_round` in `tests/changes/test_reverted_tasks.py` shows that.
- **Cost:** None.
- **Test:** `test_bridge_vote_has_the_classes_of_its_own_task_if_the_network_switches_meanwhile` in `tests/learning/test_task_migration.py`.
