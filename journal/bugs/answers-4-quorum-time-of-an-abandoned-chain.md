# answers-4: a round inherited the quorum time of an abandoned chain

- **Found by:** a reviewer, a model, by reading; the developer of the wrong answers, a model, reproduced it in the simulator.
- **Symptom:** A server had rows of another chain. When its own chain reached that round, the round recorded the old `quorum_time`, and closed without waiting for its participation target.
- **Cause:** The row names only the round, and was not discarded with the other rows of that chain.
- **Fix:** It is discarded with them. The other servers supply the time of the present round, if it has one.
- **Cost:** None.
- **Test:** `test_quorum_time_of_another_chain_does_not_end_the_wait_for_the_target` in `tests/simulation/test_stored_chain.py`.
