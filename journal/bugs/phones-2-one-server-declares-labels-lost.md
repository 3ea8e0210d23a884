# phones-2: `learn visit` passed a round on one server's `labels_lost`

- **Found by:** a reviewer, a model, by reading. A developer, a model, reproduced it with the mock gateways.
- **Symptom:** The archive lacked a round, and one server answered `labels_lost` while the others had the labels again. The learner passed that round for good.
- **Cause:** `backfill_rounds` caught the error itself, and so bypassed the protocol's rule that such a code counts only from two servers. The running phone and the other requests of a visit follow it.
- **Fix:** It asks the next servers, until one has the labels or a second reports the loss. If no other answers, the visit fails over as after any error.
- **Rejected:** Raising the first error, so that `Failover` counts it: the visit would begin again, with a backoff, for each of up to 16 lost rounds.
- **Not changed:** Labels that return after every server has lost them, and after the learner has distilled a later round, are not learned. A learner takes rounds in order, and nothing tells it whether they will ever return, so the only alternative is to wait without a limit. `learn train` does the same.
- **Cost:** One more connection and request for each lost round.
- **Test:** `test_round_that_only_one_server_reports_as_lost_is_fetched` in `tests/clients/test_label_archive.py`.
