# vote-19: an abort gave up a vote as corrupt whose fragments were only absent

- **Found by:** simulator seed 19 on `994e201a`, with the check `recovery`.
- **Symptom:** Among three peers with rollbacks, no holder had a fragment of an acknowledged vote. Its voter supplied one holder again 2 s after the abort's proposal, which was adopted 48 s later. The `Final` omitted the vote.
- **Cause:** `plan_releases` took each `InputLost` without silent holders for corrupt fragments, and abandoned the vote so that no inventory would recover it again. The same report was sent for absent fragments.
- **Fix:** From cluster version 8, a peer that has enough fragments sends `VoteCorrupt` instead, and only that abandons a vote at once. Any other vote is released, and counts if an inventory shows it.
  It is abandoned only after three recoveries: that ends the loop of a vote which the inventories show and no search finds, and of a corrupt one at version 7.
- **Failed attempt:** Three recoveries for every vote, without a new message. `test_vote_that_its_voter_encodes_wrongly_costs_one_attempt` then had no result after 90 s, with its corrupt vote recovered.
- **Cost:** At cluster version 7, a corrupt vote costs up to four aborts instead of one, or the tally timeout if its voter runs.
- **Limit:** A vote that has been recovered three times, and whose holders then all lack it, is still abandoned. That stays open: a case of `test_absent_fragment_that_returns_counts_after_several_recoveries` is expected to fail, and the one with two recoveries passes.
- **Tests:** `test_vote_counts_if_a_holder_gets_its_absent_fragment_during_the_abort` and `test_corrupt_vote_is_given_up_if_all_holders_answer` in `tests/simulation/test_failed_recoveries.py`;
  `test_absent_vote_is_abandoned_only_after_its_last_recovery`; `regressions/seed_19.json`.
- **Changed test:** The reports of `test_vote_is_not_abandoned_while_a_stopped_holder_may_have_it` are now marked as corrupt. Its cases and results are the same.
