# recovery-47: the recovered round has the target and the timeouts of the backup

- **Found by:** the developer who fixed [retest10-1](retest10-1-recovered-round-has-an-undone-target.md), a model. That fix restores this behaviour of 0.3.0.
- **Symptom:** The backup has a target of 100%, and a later order has lowered it. The recovered round has 100%, so it can wait until its target timeout.
- **Cause:** A repeated order applies only once the open round is final.
- **Tried:** That round got each pending target at once. It caused three stalls: [recovery-46](recovery-46-recovered-round-waits-for-an-undone-target.md), retest10-1 and [retest10-2](retest10-2-adopted-target-stalls-the-round.md).
- **Not fixed:** Only a lower target or timeout could apply at once. No time remained to test that change of the protocol.
- **Test:** `test_recovered_round_has_a_target_that_was_lowered_after_the_backup` in `tests/operations/test_recovered_settings.py`, which is expected to fail.
