# learn-210: `TorchLearner` voted from integers that had wrapped around

- **Found by:** the second tester of the clients, a model, on real processes.
- **Symptom:** With float rows, uint8 probes and a module that computes `x - 128`, 57% of the votes were right, against 98%, if the first probes had no value below 128.
- **Cause:** The check of [learn-171](learn-171-dtype-conversions.md) compared the logits of only the first batch.
- **Fix:** It compares all rows, so the constructor refuses this module. The error says to call `float()` in `forward`. With that, the script's checkpoints resume at 97 to 98%.
- **Rejected without a run:** Converting the probes, as 6c0616e did. That gives wrong votes with a module that scales only uint8.
- **Cost:** 6c0616e ran this module correctly, and it now needs that edit; 0.2.0 voted wrongly. With mixed dtypes, a start takes up to four more forward passes of the integer rows.
- **Test:** `test_dtype_check_covers_every_probe` in `tests/learning/test_module_inputs.py`.
