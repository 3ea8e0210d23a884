# ops-191: discarding rounds hid the kept one, or a server's own join

Superseded by [the codec's reset](../decisions/codec-reset.md).

- **Found by:** the tester of [ops-190](ops-190-lost-labels-block-recovery.md), a model, on real processes.
- **Symptoms:** With intermittent phones, the last kept round answered `not_final` until most phones had visited again. And a survivor that had joined
  in a discarded round became `not_registered`, which the prompt had not said.
- **Cause:** A peer stores the confirmations of its last round only, and that was a discarded one. The plan did not look at the registry.
- **Fix:** The same commit marks the kept round as final, which the later ones prove. The prompt names a discarded join, and the way out: a server that was
  registered earlier, started from its key.
- **Tests:** `test_round_stays_final_if_the_later_ones_are_discarded` in `tests/operations/test_unconfirmed_rounds.py`, and
  `test_survivor_is_warned_that_its_own_join_is_discarded` in `test_lost_labels.py`, which also follows that way out.
- **Since then:** The [codec reset](../decisions/codec-reset.md) has replaced this procedure. The tests have the same faults, and now expect every round to stay.
