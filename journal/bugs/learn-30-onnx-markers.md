# learn-30: An exported network ranked `<unknown>` first

- **Found by:** the learners tester, a model.
- **Symptom:** The best class of the ONNX model was often no word.
- **Cause:** Only the predictor masked the two markers.
- **Fix:** The export gives them the logit −10,000.
- **Cost:** An application cannot read the probability of an unknown word.
- **Test:** `test_exported_network_has_the_same_probabilities` in `tests/learning/keyboard/test_networks.py`.
