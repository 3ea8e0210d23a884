# limits-930: a substitute restores the slice of a holder that has returned

- **Found by:** the developer of the heal, a model, in a trace of `partition_heal` with 1,000 real peers.
- **Symptom:** During the tally after a heal, 92 peers each requested one slice of every vote of their cell, although its holder was running. That was 10,400 of the round's 14,000 requests for restores.
- **Cause:** A view that listed the holder as absent made its substitute create a COUNT job. The next view ended the assignment, but not the job, which fetched its missing slices 1.5 s after the close.
- **Fix:** The end of the assignment removes the job, or ends its own demand if it has started. A job that a consumer has requested stays.
- **Test:** `test_substitute_restores_nothing_for_a_holder_that_has_returned` in `tests/simulation/test_restores.py`.
