# retest13-2, retest13-3: a recovery did not keep the retention or the minimum

- **Found by:** the tester of the fix of retest10-3, a model, on real processes, each in 2 of 2 runs.
- **Symptom:** The backup had `--retained-rounds 1` or `--minimum-label-votes 1` only as an accepted proposal. The recovery adopted it and withdrew its correction, so tallies were deleted, or the minimum fell.
  And after a killed `settings set --retained-rounds 2000000`, the minimum fell although the command said that it kept it.
- **Cause:** The withdrawal is planned before the adoption, and took every withdrawn order for one that cannot apply. It also kept a value that was out of range, so a `Final` refused its whole order.
- **Fix:** A value that corrects a lower one of a withdrawn order is kept. A value that no `Final` accepts is skipped.
- **Tests:** `test_recovery_keeps_the_correction_of_an_order_that_it_may_adopt` and `test_recovery_keeps_no_value_that_is_out_of_range` in `tests/cluster/test_withdrawal.py`. The tester's scripts pass, but no further tester has tried this fix.
