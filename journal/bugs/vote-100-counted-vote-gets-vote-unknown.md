# vote-100: the request that submitted a counted vote got 409 `vote_unknown`

- **Found by:** the core tester, a model.
- **Symptom:** Two of four servers were cut from the others. Each got 409 `vote_unknown` for its only request, although a 4xx promises no effect, and the tally had both vectors.
- **Cause:** The new holders carried the unacknowledged votes over through a tunnel, so their voters got no `Admission`, and could not fetch the closed set.
  The route passed that answer on to a request that had been pending.
- **Fix:** A process that has run since before the round has sent only its saved vector. If it is a participant, it answers 200 for that one. It also
  refuses another vector when its saved slices are damaged, which keeps that true. A request that was pending in the open round never gets `vote_unknown`:
  it waits for a definite answer, and gets 202 at its timeout.
- **Cost:** The first request of a voter that has lost its disk can wait for its timeout. The next one gets `vote_unknown` at once.
- **Tests:** `test_voter_without_an_admission_or_a_closed_set_knows_its_only_vector` in `tests/simulation/test_repeated_votes.py`, and
  `test_request_that_has_submitted_its_vector_never_gets_vote_unknown` in `tests/runtime/test_api_failures.py`.
