# tasks-33: a damaged task file stops a Python learner for good

- **Found by:** the tester of the fixes of task changes, a model.
- **Symptom:** After one flipped bit in a downloaded task, every `learn visit` failed. With the checkpoint's task it failed before it confirmed anything.
- **Cause:** A file counted as present if it existed, and the learner was built from it before the first request.
- **Fix:** A file counts only if it decodes to its digest, so a damaged one is downloaded again, and reports no readiness. If it is the checkpoint's, the learner
  begins with `--task`, fetches the file by the checkpoint's round, and only then loads the state. `TrainingLoop` does the same. The file is overwritten and never
  deleted, since it may only be unusable for this learner.
- **Cost:** A process decodes an announced task once more.
- **Tests:** The two with `damaged` in their names in `tests/changes/test_learner_repairs.py`.
