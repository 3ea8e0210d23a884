# learn-35: One huge value made a learner vote on every probe

- **Found by:** the clients tester, a model.
- **Symptom:** With 1e20 in one private row, two peers outvoted the only one with evidence.
- **Cause:** Distances were expanded around the mean of a block. The outlier moved it, and cancellation destroyed them
  all.
- **Fix:** The center is the median. That fails if half of the rows have the value, so a query whose result is small
  against its norm is compared by subtraction.
- **Cost:** A median per block, and a direct comparison for a probe that equals a row.
- **Test:** `test_huge_values_change_no_other_distance` in `tests/learning/test_neighbors.py`.
