# hang-932: a leader waits up to 6 s longer for a voter whose delegate it was

- **Found by:** a developer, a model, in the traces of the silent `mass_dropout` ([silent loss](../decisions/silent-loss.md)).
- **Symptom:** Seven cells closed 6 to 7 s after the loss, and the eighth after 9.6 s. It waited for one lost voter.
- **Cause:** A thin voter's upload takes 3 s, for which its delegate adds 6 s to its timeouts. A first leader is no delegate, but its successor is.
- **Fix:** For a voter that is no holder, only the time beyond an uncompressed vote at its registered rate counts, and at most 4 s are deducted. A first leader has never had more of an allowance.
- **Test:** `test_only_an_upload_below_its_registered_rate_delays_the_suspicion_of_its_voter` in `tests/simulation/test_silent_loss.py`.
