# clients4-3: `learn train` refused a checkpoint whose round awaited confirmations again

- **Found by:** the last tester of the clients, a model, on real processes.
- **Symptom:** A recovery kept a decided round that the learner had distilled. A learner that started before the phones had confirmed it again exited after 30 s, and asked for a new checkpoint.
- **Cause:** At its start, a loop took any round that is not final for a mismatch. [recovery-33](recovery-33-running-learner-waits-for-a-replaced-round.md) had made the distinction only for a running one.
- **Fix:** It refuses the checkpoint only if a ready peer has no decision of that round. Otherwise it waits, and then compares the hash.
- **Test:** `test_new_loop_waits_for_a_last_round_that_awaits_confirmations_again` in `tests/learning/test_loop_recovery.py`.
