# ret-241: discarded rounds return without their tallies (open)

- **Found by:** two testers, both models, on real processes; see [ret-240](ret-240-lost-labels-not-fetched-from-running-phones.md).
- **Symptom:** The operator discards the rounds with lost labels on every server. A phone that was offline then brings their labels back, so they stay final, but their tallies are `lost`.
- **Cause:** `cluster recover` deletes the fragments and closed sets of those rounds with their decisions, as its prompt says. They remain only in `state/damaged-N/`, which no peer reads.
- **Not tried:** Keeping those rows until a recovery abandons the rounds. A peer would then have closed sets of heights that it takes for undecided, which needs a safety argument.
- **Test:** `test_discarded_rounds_that_phones_bring_back_keep_their_tallies` in `tests/operations/test_unconfirmed_rounds.py` is expected to fail.
