# learn-2: Swapped class numbers were counted together

- **Found by:** the project's own records (class-names.md).
- **Symptom:** Two of four sites swapped two class numbers. Both classes got one label in a tie, and every site lost a
  class.
- **Cause:** A task without `class_names` only logged a warning, and no detection from labels sees a tie.
- **Fix:** A `FeatureLearner` without a checkpoint is refused on a task without names. The test for a local encoder's
  numbering is gone, since the refusal covers it. `class_names=range(n)` matches the digest of an existing network. A
  learner with a checkpoint resumes as before.
- **Cost:** Programs without names need the upgrade step: `class_names=` in the task, and `task=task` in the learner.
  The compatibility tests took it.
- **Test:** `test_task_without_class_names_is_refused_unless_the_learner_resumes` in `tests/learning/test_adapters.py`.
