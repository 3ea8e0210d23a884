# learn-47: A phone's learner does not pass a lost round

- **Found by:** the clients tester, a model.
- **Symptom:** The server answers 410 `lost` and the phone 503, so `learn train` on the phone times out.
- **Cause:** Only servers prove a loss, and `LabelsReply` does not report it.
- **Fix:** Open.
- **Test:** `test_phone_learns_that_labels_are_lost` in `tests/simulation/test_lost_rounds.py`.
