# learn-5: A refused checkpoint changed the learner

- **Found by:** the learners tester, a model.
- **Symptom:** A keyboard that had been refused a staging checkpoint saved its labels under the production network's
  digest.
- **Cause:** The network was compared after `set_state`. A `set_state` that fails halfway, as PyTorch's does for one
  wrong shape, had the same effect.
- **Fix:** Reading and verifying come before loading. If `set_state` fails in the constructor, the learner gets its
  earlier state back.
- **Cost:** One copy of the initial state at a resumption.
- **Test:** `test_checkpoint_of_another_network_does_not_change_the_learner` and
  `test_state_that_fits_only_in_part_does_not_change_the_learner` in `tests/learning/test_loop_recovery.py`.
