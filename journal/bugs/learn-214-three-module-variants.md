# learn-214: `TorchLearner` mishandled a layer without parameters, a wrapper, and a non-persistent sparse buffer

- **Found by:** the second tester of the clients, a model, on real processes.
- **Symptom:** The statistics of a frozen `BatchNorm1d(affine=False)` drifted. After `learner.module = DataParallel(module)`, a merge raised `KeyError`.
  A learner of 0.2.0 with a non-persistent sparse buffer was refused.
- **Cause:** learn-173 required a frozen parameter, learn-170 looked up names in the wrapper, and learn-171 checked buffers that no checkpoint stores.
- **Fix:** A layer without parameters is frozen if it was in evaluation mode while the module was not. Names are looked up in the wrapped module.
  Only the `state_dict` must be dense, and a sparse buffer is hashed by its entries.
- **Not tried:** Pruning after construction, which renames a parameter. By reading, a merge then raises `KeyError`.
- **Tests:** The three that name this bug in `tests/learning/test_frozen_state.py` and `test_module_inputs.py`.

## Pruning

Reproduced: `prune.l1_unstructured` after construction renames `weight`. The merge now raises a `ValueError` that names the parameter and the remedy
(`test_merge_after_pruning_names_the_renamed_parameter`).
