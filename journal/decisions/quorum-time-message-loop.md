# A correction of the quorum's time caused a message loop

- **Found by:** simulator seed 197, after a change of the protocol. A developer, a model, traced it.
- **Symptom:** With a participation target, a cell's leader sent 936,134 messages in 31 s.
- **Cause:** A server answers a view with a later quorum time by an `AdmitRequest` with the earlier one. The leader answered that with its
  last view, which keeps the later time until the proposer replaces it.
- **Fix:** The leader does not answer a correction.
- **Test:** `test_leader_answers_no_correction_with_its_outdated_view` in `tests/simulation/test_quorum_time.py`. Not run on real processes.
