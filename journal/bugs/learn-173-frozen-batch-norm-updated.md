# learn-173: `TorchLearner` updated the statistics of frozen batch normalization

- **Found by:** the tester of the clients, a model, on real processes.
- **Symptom:** After `backbone.requires_grad_(False).eval()`, five learners had five different backbones, and still merged their heads. No loss of accuracy was measured.
- **Cause:** Each fit called `module.train()`, which reaches all layers.
- **Fix:** Within a layer whose parameters are all frozen, and that was in evaluation mode at construction, layers with buffers stay in that mode.
  A frozen layer in training mode follows PyTorch's convention, as before. A checkpoint keeps the statistics that it has.
- **Test:** `test_frozen_layer_in_evaluation_mode_keeps_its_buffers` in `tests/learning/test_frozen_state.py`.
