# guards-1: one address without a key stopped a round

- **Found by:** the tester of the gateways' guards, a model, on real processes.
- **Symptom:** One address kept 128 MiB of incomplete bodies at each gateway, within its limits of connections and requests. Nearly every vote of another phone got 503, and the round was not decided.
- **Cause:** A worker's budget for bodies was shared by all addresses, and refused the newest data. The limits of connections and of queued requests had the same rule.
- **Fix:** At a limit, the connection that is stalled, or belongs to the address that holds most, loses. See [fair budgets](../decisions/fair-budgets.md).
- **Cost:** A clock read for each `recv` and `send`. The last 128 of the 4,096 connections are only for addresses that have under 16.
- **Tests:** `test_stalled_uploads_yield_to_a_new_one`, `test_address_with_most_connections_yields_to_another`, `test_full_queue_refuses_a_request_of_the_address_with_the_most` and `tests/runtime/test_fair_share.py`. The first replaces `test_buffered_uploads_are_bounded`, which required that the newer upload is the one refused.
