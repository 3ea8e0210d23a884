# gateway-5: a gateway with a full disk served a stale state

- **Found by:** the tester of the gateways, a model, on real processes.
- **Symptom:** With its volume full, one of seven gateways named round 1 as the last final one while the others had round 3. It answered a ticket with 202 and never registered it, and left a vote without any answer.
- **Cause:** A peer whose write is stalled ignores messages and timeouts, so that the others route around it. Its gateway was not told. The timeouts that would have ended its requests, or shown that it has no quorum, were among those that no longer ran.
- **Fix:** `Gateway` keeps every unanswered request in one table. While a write is stalled, it answers these and every new one with 503, and its workers reuse no answer.
- **Rejected:** Running only the collector's timeouts during the stall. Held presences, inquiries and answers that wait for the fsync of evidence have their own waits, and a cached certificate is served without any check for an outage.
- **Cost:** One dictionary entry for each request in progress.
- **Tests:** `test_gateway_with_a_stalled_write_refuses_waiting_and_new_requests`.
