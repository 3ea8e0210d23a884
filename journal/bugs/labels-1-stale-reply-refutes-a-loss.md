# labels-1: a late reply to an old poll refuted the reports of a mass loss

**Found by** the helper for the labels' delivery, in a trace of a silent `mass_dropout` with 1,000 peers.

**Symptom.** The cells had reported about 300 lost peers, but the proposal named only 24. So each relay had to find its silent children by itself. It cost time, and no result.

**Cause.** The proposer does not share a suspicion of a peer that has answered it. It compared the *present* reports with each reply to its last poll. But a merged reply repeats all earlier answers,
and a silent peer delays the last one by seconds. Peers that answered before their loss therefore counted as running for the rest of the height. The cause was read from the code and reproduced in the simulator; the trace was not searched for that reply.

**Fix.** An answer refutes only a report that was there when its request left (`roles/proposer/proposer.py`).

**Test.** `test_answer_from_before_a_loss_does_not_refute_its_report` in `tests/simulation/test_shared_suspicions.py`.
