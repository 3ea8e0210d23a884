# hang-311: a phone cannot pass the last decided round if its labels are lost

- **Status:** Fixed.
- **Symptom:** Every server has lost the labels and the stored tally of the last decided round. `GET /v1/state` answers `labels_lost`, also with `backlog=1`,
  since that serves the last round. A phone votes only after the last final round that it holds, so one that lacks these labels cannot vote.
  Only a confirming majority is sure to have them, and the next round needs 60%. If the round is not final yet, such a phone cannot confirm it either.
- **Cause:** The protocol has no result without its labels, and no route by which a phone returns labels to the servers.
- **Fix:** With `backlog`, a gateway serves the certificate of that round without labels. Both clients hold it with an empty payload, confirm it, and vote without a base. If the labels return before the round is final, they fetch them.
  The omission is unsigned, but so is the choice of the round that `backlog` skips to: either way the application has agreed to miss labels. Without `backlog`, the answer stays `labels_lost`.
- **Not taken:** A route by which phones return labels. It would let any phone upload a payload to the servers, for a case in which every server has lost two independent copies.
- **Tests:** `test_phone_can_skip_the_last_final_round_if_its_labels_and_its_tally_are_lost` in `tests/gateway/test_rounds.py`, and `test_backlog_passes_the_last_round_without_its_lost_labels` in `tests/clients/test_visits.py`, for both clients.
