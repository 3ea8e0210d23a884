# learn-11: The bridge merged modules with other frozen parameters or layers

- **Found by:** the learners tester, a model; the case of other activations by the clients tester, a model.
- **Symptom:** A head on another frozen encoder, or behind another activation, was averaged into all heads with no
  warning.
- **Cause:** `describe_module` covered only the trainable parameters.
- **Fix:** `Architecture.structure_digest` covers the layers' types and the frozen parameters and buffers of the
  `state_dict`. It is not encoded while empty, and `Task.has_digest` also accepts the digest without it, so existing
  networks match. `repr(module)` would cover options such as a stride, but differs between PyTorch releases.
- **Cost:** A new task with a PyTorch bridge has another digest. Options of a layer, and functions called in `forward`,
  are still not compared.
- **Test:** The last two tests of `tests/learning/test_bridge.py`.
