# learn-170: unfreezing a layer corrupted every peer's merged parameters

- **Found by:** the tester of the clients, a model, on real processes.
- **Symptom:** One of three learners unfroze its backbone. It then voted the backbone's values as the head's rows, and the others fell from 96% to 86-89%.
- **Cause:** Each read or write of rows listed the trainable parameters again, but the architecture was the constructor's.
- **Fix:** The learner keeps the names of the parameters that were trainable at construction. In the same script, the others stay at 95% or more.
- **Test:** `test_rows_keep_their_parameters_after_unfreezing` in `tests/learning/test_frozen_state.py`.
