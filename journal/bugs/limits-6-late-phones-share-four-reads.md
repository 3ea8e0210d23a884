# limits-6: phones that returned late got four confirmations a second

- **Found by:** a run with 1,000,000 phones ([zone cut](../decisions/zone-cut.md#phones-that-return-late)).
- **Symptom:** Phones whose last vote was over three final rounds old got `overloaded` or `rate_limited`.
- **Cause:** Each such confirmation read a whole closed set, and so took a token of the uncached reads.
- **Fix:** A server keeps the closed sets that such phones have needed last, up to 1,000,000 ids or 1,024 sets. Only the first phone of a batch takes a token.
- **Rejected:** An index of more rounds. The voters of one batch are spread over all of its blocks, so a single late phone would allocate 20 MB for its round.
- **Cost:** Up to 24 MB. A round with 600 batches still needs 150 s on each server until all are cached (calculated).
- **Tests:** `test_phones_that_return_together_can_confirm_the_round_of_their_votes`, `tests/gateway/test_old_vote_ids.py`.
