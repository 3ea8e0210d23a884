# recovery-46: the recovered round had a target that the operator had lowered again

- **Found by:** a lead of the tester of [recovery-41](recovery-41-first-round-has-the-old-minimum.md), a model. The test reproduced it on a real server. It is a regression of that fix.
- **Symptom:** A target of 100% and then one of 70% had applied, and the ledger had seen only the first verdict. The recovered round had 100%, so it could wait 6 hours, and no order could change that.
- **Cause:** The recovery repeated the first order, whose target applies at once, and withdrew the second.
- **Fix:** That of [retest10-1](retest10-1-recovered-round-has-an-undone-target.md).
- **Tried:** The recovery's own order kept a target or a timeout of a withdrawn order, if it replaced a repeated or pending value and no round's votes could refuse it. That caused retest10-1, and is removed.
- **Not changed:** An unseen `--unsigned-reads` stays withdrawn, which is the protective side. By reading, that stalls no round: a gateway accepts `--signed-reads` only if the phones that sign make a quorum.
- **Limit:** The lower target is withdrawn and named. It must be ordered again before the recovered round is final, or the next round has the repeated one.
- **Test:** `test_recovered_round_does_not_wait_for_a_target_that_was_lowered_again` in `tests/operations/test_recovered_settings.py`.
