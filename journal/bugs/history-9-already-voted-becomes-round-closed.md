# history-9: `already_voted` became `round_closed`

- **Found by:** the checker of recorded histories, a model, on real processes.
- **Symptom:** A peer that was cut off refused a second vector. The round ended without it, and the same request then got `round_closed`.
- **Cause:** The open round's answer depends on the saved vote, and the final round's only on the ledger.
- **Fix:** For a final round that does not list it, the peer still answers `already_voted` to any vector but its saved one. Saved votes expire with the retention, so a refusal also stores that vote's digest. A running phone does the same with a receipt of an aborted attempt.
- **Limit:** A peer that has lost its disk knows of no vote in such a round; see [answers-2](answers-2-lost-disk-changes-the-answer.md).
- **Cost:** One row of 32 bytes for each round with a refusal, from cluster version 8.
- **Tests:** `test_refusal_outlives_a_round_without_the_voter_and_its_retention` and `test_phone_repeats_its_refusal_if_an_abort_has_lost_the_acknowledged_vote`.
