# crash-905: a count that finishes after its job ends the peer

- **Found by:** simulator seed 205093, on a developer's tree.
- **Symptom:** `KeyError` in `CountTasks._handle_count`, when a restored slice arrived after an abort.
- **Cause:** An abort closes the tasks of the released batches. Their counters belong to the height and stay, and each still called back its removed job. The code is older than the speed work.
- **Fix:** Closing the tasks removes those listeners.
- **Test:** `test_slice_that_arrives_after_an_abort_has_ended_its_count_crashes_no_peer`. It closes the tasks directly; the seed no longer takes that path.
