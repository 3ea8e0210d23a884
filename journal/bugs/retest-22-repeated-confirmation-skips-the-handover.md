# retest-22: a repeated confirmation removed running servers without a handover

- **Found by:** the tester of the attempted fix of [record-1](record-1-final-voids-a-confirmed-loss.md), a model, on real processes. That attempt had caused it, and no release has it.
- **Symptom:** Running servers got `--confirm-loss`, and a `Final` listed them as reachable. An outage of 40 s followed. They were removed without a handover, and final tallies were lost.
- **Cause:** `membership submit` repeated the batch by itself, since it cannot tell a `Final` that is right from one that is late. I had reasoned that this is what the operator would do. But the operator would first see that the servers run.
- **Fix:** The attempt is undone: only the operator repeats a confirmation.
- **Test:** `test_confirmation_for_a_reachable_server_is_submitted_once` in `tests/cli/test_confirmed_loss.py`.
