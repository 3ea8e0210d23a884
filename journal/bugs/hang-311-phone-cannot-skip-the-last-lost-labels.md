# hang-311: a phone cannot pass the last decided round if its labels are lost

- **Status:** Open.
- **Symptom:** Every server has lost the labels and the stored tally of the last decided round. `GET /v1/state` answers `labels_lost`, also with `backlog=1`,
  since that serves the last round. A phone votes only after the last final round that it holds, so one that lacks these labels cannot vote.
  Only a confirming majority is sure to have them, and the next round needs 60%. If the round is not final yet, such a phone cannot confirm it either.
- **Cause:** The protocol has no result without its labels, and no route by which a phone returns labels to the servers.
- **Why it is open:** Either fix adds to the protocol and to both clients. With only the labels lost, the servers elect them again from the tally, and phones continue (simulated).
- **Test:** `test_phone_can_skip_the_last_final_round_if_its_labels_and_its_tally_are_lost` in `tests/gateway/test_rounds.py`, a strict xfail.
