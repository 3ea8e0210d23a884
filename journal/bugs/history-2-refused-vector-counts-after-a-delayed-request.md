# history-2: a vector that got 409 was counted after a delayed request

- **Found by:** the checker of recorded histories, a model, on real processes.
- **Symptom:** A proxy delayed a phone's vote. The phone lost its state, got 200 for another vector and `already_voted` for the first. The attempt was aborted, the delayed request arrived, and the tally had the refused vector.
- **Cause:** The refusal rests on an inquiry, in which every server denies having the vector. No server can see a request in transit. A denial was kept in memory until the next decision, and only by a delegate, so the abort forgot it.
- **Fix:** A denial is fsynced before it is reported, holds for the round, and also binds the gateway. A vote names the attempt in which it was sent, and a gateway refuses one from an earlier attempt. See [denials](../decisions/vote-denials.md).
- **Cost:** One fsync for each inquiry on each server that it asks. A vote whose upload spans an abort is sent again. A phone of 0.3.0 names no attempt, so a vector that it has refused stays refused for the round, also if its application submits it again after an abort. Below cluster version 8, a restart forgets the denials.
- **Tests:** `test_denied_vector_is_refused_for_the_rest_of_the_round`, `test_gateway_that_no_inquiry_has_asked_refuses_a_delayed_request`, `test_denied_vector_is_admitted_if_it_is_sent_in_a_later_attempt` and `test_vote_names_the_attempt_in_which_it_is_sent`.
