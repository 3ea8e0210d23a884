# gateway-8: valid votes got 413 around a task switch

- **Found by:** the tester of the gateways, a model, on real processes. The case of an open connection was a known issue.
- **Symptom:** After a switch from 100,000 to 100 probes, a phone that repeated its counted vote got `too_large` from every gateway, which it must report. After a switch to a larger task, so did a vote on a connection from before it.
- **Cause:** The limit of a body was that of the open round's task, and a connection kept the value from its accept.
- **Fix:** The limit is that of the largest task that the network has had or announced. When a decision changes it, the peer tells its workers.
- **Rejected:** The largest task of the three rounds that give receipts. A vote for an older round would get 413 instead of `round_closed`, and the phone would report an error instead of fetching the state.
- **Cost:** A network that once had a large task keeps accepting bodies of that size. The workers' budget still bounds their sum.
- **Tests:** `test_body_limit_covers_announced_and_past_tasks` and `test_larger_task_raises_the_limit_of_an_open_connection`.
