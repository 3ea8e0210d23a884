# learn-33: Labels decoded wrongly with 32-bit indices

- **Found by:** the learners tester, a model, by reading.
- **Symptom:** Not on a real platform: the test makes `np.flatnonzero` return int32, and labels are lost.
- **Cause:** `probe * class_count` had the platform's index type.
- **Fix:** It is int64, as are the sizes of extended contexts.
- **Cost:** None.
- **Test:** `test_labels_decode_where_indices_have_32_bits` in `tests/learning/keyboard/test_probes.py`.
