# api-600: a wiped phone was ready and reported no vote

- **Found by:** the [review of the ported tests](../decisions/ported-fault-tests.md). A port had moved an assertion on the status behind a second submit.
- **Symptom:** A phone's vote was admitted, and the phone restarted with an empty disk. Once ready, its status had `vote: none`, although the vote counted.
- **Cause:** A phone derived that field from its own receipts alone. A peer also reads the ledger, which a phone does not hold, and no answer of a gateway named the phone's vote.
- **Fix:** The answer to a presence has an `admission` section. A listed vote comes from the ledger. For a vote of the current height, each server remembers the phones whose receipts
  it has signed, and adds that to its signature of the `Freshness`. Two quorums of a list intersect, so the gateway knows of every receipt before the phone is ready. It costs no message.
- **Second fix:** That memory was first not stored, so the symptom remained if every server in the intersection had restarted within the height. A signer now writes the new voters of
  each `PhoneAdmissions` to one row of `SIGNED_PHONES`, and signs after its fsync. That is at most one more commit for each batch of receipts, and nothing in a fleet without phones. Its effect on a receipt's latency was not measured.
  The holders' logs cannot replace the row: with several cells, no listed server need be a holder of the phone's cell.
- **Rejected:** A field of `Freshness`: the signers know different admissions, so no quorum would sign one statement. A query to the cell's leader: a blocked cell would keep phones from
  becoming ready, and so from reading labels, and each start of a phone would wake a leader.
- **Tests:** `test_ready_voter_that_missed_its_admission_reports_it`, `test_wiped_phone_reports_a_vote_that_no_decision_lists_yet` and `test_wiped_phone_reports_an_unlisted_vote_after_all_signers_have_restarted`.
