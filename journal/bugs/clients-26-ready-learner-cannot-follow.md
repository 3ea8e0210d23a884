# clients-26: learners of feature vectors report readiness, and fail at the switch

- **Found by:** the second tester of the clients, a model.
- **Symptom:** `TorchLearner`s with `decode_task` and `change_task` were ready for a task with one more class name. After the switch all raised `ValueError`, so
  no round could revert it.
- **Cause:** Readiness needed only a file that decodes. The check of the class names and columns came after `change_task`.
- **Fix:** A `FeatureLearner` that does not fit the task as it is runs `change_task` on a copy first, and is ready only if that copy fits. Refusing all other
  class names would have stopped the learners that construct themselves again in `change_task`.
- **Cost:** One copy of the learner and one more `change_task` for such a task. A learner that `copy.deepcopy` cannot copy is not ready for it.
- **Test:** `test_file_is_stored_only_if_the_learner_can_change_to_its_task` in `tests/learning/test_task_migration.py`.
