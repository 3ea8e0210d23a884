# api-620: a running phone's old status stopped its learner after a change

- **Found by:** seed 8126 of the [independent check of changes](../decisions/independent-check-of-changes.md). A `ready` phone reported the new `task_digest` with the previous task's `averaged_probe_count`, and a `minimum_label_votes` of 1 in a round with 2.
- **Cause:** The phone has the task from a certificate, and those two fields from a gateway's status. If none of its round arrives within 2 s, it serves the last one.
  `TrainingLoop` compared its task with that mixture, and ended with "the peer's network has another task", or with the error for a minimum that is too low.
- **First fix, since removed:** The loop compared its task with the answer of `/v1/settings`, and the manual called the status inexact. Every other reader still got the wrong fields.
  A new process without any gateway's status also knew of no order, so its learner could stop if an order had raised the minimum to that of its task.
- **Fix:** A running phone asks for the next round's settings in each `GET /v1/state`, and stores them in the same write as the result. Its status takes every setting from there.
  That costs about 550 bytes for each such request, and nothing for a phone that only visits. Without stored settings, as after a recovery, it is not ready.
  The recorded check (seed 7085) then saw a wiped phone report round 0 with a gateway's newer settings for 0.3 s. Without stored settings, it now reports round 0 and those of the genesis.
- **Rejected:** Signing `averaged_probe_count` in the result, which changes both phone libraries and leaves five other settings stale. Reporting `catching_up` without a gateway's status of the round:
  that status is fetched on demand, so nearly every isolated phone would report it.
- **Test:** `test_status_has_the_settings_of_its_round_without_any_status_of_a_gateway` in `tests/changes/test_running_phone.py`.
