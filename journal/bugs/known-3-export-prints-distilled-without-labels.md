# known-3: `learn export` printed a distilled row without any label

- **Found by:** the tester of the keyboard pilot, a model.
- **Symptom:** Without a checkpoint, the table had a row "distilled" that repeated the local figures.
- **Cause:** The local network stood in for the distilled one, and the command could not tell.
- **Fix:** `distilled_metrics` is None in that case, and the row is omitted.
- **Cost:** None.
- **Test:** `test_export_without_labels_prints_no_distilled_metrics` in `tests/learning/keyboard/test_networks.py`.
