# hang-9307: after the target's timeout, a new proposer began the straggler wait anew

- **Found by:** reading; then reproduced in the simulator.
- **Symptom:** A proposer was lost 80 s into a straggler wait of 120 s, which had followed `--target-timeout`. The round was still open 60 s later.
- **Cause:** A successor counted from the first `Progress` that met the target, and none did.
- **Fix:** A `Progress` with a quorum schedules the start of the wait, one target timeout later, less the quorum's age in the round's last decision. It uses the successor's monotonic clock.
- **Failed attempt:** A subtype of `CloseRequest`. Most successors hear of the progress from their leader's `CellView`, and no message of 0.3.0 may gain a field.
- **Rejected:** The stored Unix time of the quorum: a successor whose clock is ahead would end the wait early.
- **Test:** `test_backup_proposer_continues_the_straggler_wait_that_follows_the_timeout` in `tests/simulation/test_participation_target.py`.
