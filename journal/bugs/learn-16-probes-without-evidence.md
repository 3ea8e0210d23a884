# learn-16: An estimator failed on probes on which it should abstain

- **Found by:** the learners tester, a model.
- **Symptom:** A default `OneHotEncoder` raised on the other regions' probes, so no peer voted.
- **Cause:** All probes were predicted, and the result was masked.
- **Fix:** Only the probes with evidence reach the model.
- **Cost:** None.
- **Test:** `test_estimator_does_not_see_probes_without_evidence` in `tests/learning/test_estimator_inputs.py`.
