# tasks-31: the upgrade stops keyboards whose task spells nothing

- **Found by:** the tester of the fixes of task changes, a model.
- **Symptom:** A network of 0.3.0 ran below its task's minimum of label votes. After the upgrade every visit failed, and an order for a higher minimum stayed pending.
- **Cause:** The fix of learners-16 turned a warning into an error. An order applies only after a final round, which needs those votes.
- **Fix:** Once the network has a final round, such a keyboard abstains on every probe and logs the two commands that raise the minimum. Before that it still
  fails, so a new network with wrong settings is noticed at once. See [the decision](../decisions/abstention-below-the-minimum.md).
- **Cost:** Upgraded keyboards contribute nothing until the operator raises the minimum.
- **Test:** `test_keyboards_without_spelling_abstain_until_the_minimum_is_raised` in `tests/changes/test_learner_repairs.py`.
