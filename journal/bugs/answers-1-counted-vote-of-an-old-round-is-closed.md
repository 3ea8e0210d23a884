# answers-1: a counted vote of an old round got `round_closed`

- **Found by:** the helper that listed the promises, a model, as a contradiction in the manual. It was first written into the guarantees as an exception.
- **Symptom:** A phone repeated a counted vote four rounds later, or after the retention. The gateway answered `round_closed`, which a sender reads as "not counted".
- **Cause:** The gateway looked up only the rounds whose vote ids it had indexed, and took "not indexed" for "not listed".
- **Fix:** It looks up any round, as it already did for a confirmation: under the rate limit for old rounds, and with a long round's decisions read in steps. If no server finds the id, nothing is signed, and the answer is `unavailable`. Signers of 0.3.0 already sign such receipts, and its phones know both answers.
- **Cost:** A vote for an old round takes one of the 4 reads of old rounds a second, and can get 429.
- **Tests:** `test_repeated_vote_of_an_old_round_gets_the_same_answer` and `test_counted_vote_whose_id_no_server_finds_is_not_refused` in `tests/gateway/test_rounds.py`; `test_request_of_an_old_round_reads_a_bounded_number_of_decisions_at_once`. One earlier assertion had required the wrong answer.
