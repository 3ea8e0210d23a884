# vote-5: one peer that reaches only the proposer aborts attempt after attempt

**Found by** the consensus tester, a model.

**Symptom.** A counting holder lost its links to all peers but the proposer. It reported its cell's closed set as lost, although 4 of 5
holders had it. The next attempt had the same layout and the same abort.

**Cause.** Three places reported a loss when their own sources were silent, and the proposer believed each report.

**Fix.** `InputLost` names the silent sources. The proposer polls, and a report is a cause to abort only if the poll reaches none of
them (`loss_reports.py`). So the recorded reason is true. An executor whose silent sources are not on the proposer's list sends `TaskRefusal`, and its
consumer turns to the next executor. A refusal is not passed further up: each task above would try all of its executors in turn. Peers that a poll
refutes leave the shared list, so a leader with partial links cannot excuse them.

**Cost.** An abort for a real loss needs one more poll. It also needs one searcher that reaches every source that the poll reaches;
without one, the tally's timeout ends the attempt.

**Tests.** `test_counting_holder_that_reaches_only_the_proposer_causes_no_abort` and
`test_reported_loss_causes_an_abort_only_if_the_poll_misses_its_sources` in `tests/simulation/test_carry_over.py`.
