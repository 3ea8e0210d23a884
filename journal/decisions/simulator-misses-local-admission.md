# The simulator refused a correct `vote_unknown`

- **Found by:** a search of new seeds (8400146). A developer, a model, traced it.
- **Cause:** A wiped peer led its cell, and admitted the vector from its lost disk. The simulator learned of admissions only from frames and
  acknowledgements, so it saw no reason for the answer to that peer's second vector. The peer was right.
- **Fix:** The simulator also checks and records each admission that a voter stores.
- **Test:** `test_simulator_records_the_admission_that_a_leader_sends_to_itself` in `tests/simulation/test_repeated_votes.py`.
