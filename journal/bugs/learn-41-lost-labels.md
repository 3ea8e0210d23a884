# learn-41: A late learner could not pass a round whose labels are lost

- **Found by:** the developer of the repair, a model, who added the answer 410 `lost`.
- **Symptom:** The loop raised on that answer in every call, so the learner never reached a later round.
- **Cause:** It needed the labels of every missed round.
- **Fix:** It logs a warning, and treats the round as one without labels. A keyboard then ignores the next round's
  probes that extend the lost labels; the others do not depend on them.
- **Cost:** The round is not distilled if a sleeping device later brings its labels back.
- **Test:** `test_late_learner_distills_the_rounds_around_one_whose_labels_are_lost` in
  `tests/learning/test_loop_recovery.py`.
