# retest-21: a deferred order overrode a newer one

- **Found by:** the tester of the fix of [admin-5](admin-5-signed-reads-refused-behind-a-deferred-upgrade.md), a model, on real processes. That fix had caused it, and no release has it.
- **Symptom:** `--signed-reads --retained-rounds 2` waited behind a deferred upgrade. A newer `--retained-rounds 200` applied first, the older order then replaced it, and tallies expired.
- **Cause:** The fix deferred a whole order, and let every later one pass. I had considered only two orders on signed reads.
- **Fix:** An order also waits if it names a setting of one that waits. They then apply in their sequence, with one `Final`. Orders on other settings still pass.
- **Test:** `test_signed_reads_wait_for_the_deferred_upgrade_that_they_need` in `tests/changes/test_upgrade_orders.py`.
