# retest10-1: the recovered round had a target that no lost round had

- **Found by:** the tester of the fix of [recovery-46](recovery-46-recovered-round-waits-for-an-undone-target.md), a model, on real processes. It is a regression of that fix.
- **Symptom:** An order for a target of 100% was undone by one that also had a quorum, before any round had it. The recovered round had 100%, so it could wait 6 hours, and no order could change that.
- **Cause:** The recovery kept the first order's target and withdrew the second order. [Its decision](recovery-41-first-round-has-the-old-minimum.md) gave the open round each pending target at once.
- **Fix:** That round gets only the pending values that protect its voters: a higher minimum of votes, and signed reads. A target or a timeout awaits the `Final`, so `settings set` can still replace it. The rule that kept withdrawn targets is removed.
- **Cost:** The recovered round has [the backup's target and timeouts](recovery-47-recovered-round-has-the-target-of-the-backup.md), as in 0.3.0.
- **Test:** `test_recovered_round_does_not_wait_for_a_target_that_was_lowered_again` in `tests/operations/test_recovered_settings.py`.
