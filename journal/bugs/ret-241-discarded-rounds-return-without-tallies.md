# ret-241: discarded rounds return without their tallies

- **Found by:** two testers, both models, on real processes; see [ret-240](ret-240-lost-labels-not-fetched-from-running-phones.md).
- **Symptom:** The operator discards the rounds with lost labels on every server. A phone that was offline then brings their labels back, so they stay final, but their tallies are `lost`.
- **Cause:** `cluster recover` deletes the fragments and closed sets of those rounds with their decisions, as its prompt says. They remain only in `state/damaged-N/`, which no peer reads.
- **Fix:** No round is discarded any more: the network [resets the codec](../decisions/codec-reset.md) instead, and keeps every row.
- **Test:** `test_rounds_whose_labels_phones_bring_back_keep_their_tallies` in `tests/operations/test_unconfirmed_rounds.py`.
