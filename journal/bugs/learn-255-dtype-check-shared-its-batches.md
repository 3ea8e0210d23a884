# learn-255: the dtype check refused two more working modules

- **Found by:** the tester of [learn-250](learn-250-dtype-check-refused-working-modules.md), a model, on real processes.
- **Symptoms:** `TorchLearner` refused `x.float().div_(255)` with uint8 probes and float rows, and int16 tokens with a distant probe in the first batch.
- **Causes:** The overlapping batches were views, so the module divided their common rows twice. And the dtype was selected on the first batch only.
- **Fix:** Each batch is a copy. If no dtype works for a batch, the next one selects it.
- **Tests:** the two in `tests/learning/test_module_inputs.py` that name this bug.
