# retest10-2: the target of an adopted proposal stalled the recovered round

- **Found by:** the tester of the fix of [recovery-46](recovery-46-recovered-round-waits-for-an-undone-target.md), a model, on real processes. It is a regression of [recovery-41](recovery-41-first-round-has-the-old-minimum.md).
- **Symptom:** The backup had an order for a target of 100% only as an accepted proposal. The recovery withdrew its correction, and the round could wait 6 hours.
- **Cause:** The command plans the withdrawal before the adoption, and the recovery's decision applied the adopted target at once.
- **Fix:** That of [retest10-1](retest10-1-recovered-round-has-an-undone-target.md).
- **Test:** `test_first_round_after_a_recovery_has_the_ordered_signed_reads` in `tests/operations/test_recovered_settings.py` checks that no pending target applies at once. Only the tester's script has the adoption.
