# gateway-6: a vote for a denied vector got 503 until the next decision

- **Found by:** the tester of the gateways, a model, on real processes.
- **Symptom:** After an inquiry with status 200, every request with that vector waited 10 s and got `unavailable`, at every gateway.
- **Cause:** The delegate dropped the upload without telling anybody, and the gateway did not look at its own denial.
- **Fix:** The gateway answers 409 `vector_denied` as soon as the cell's leader asks for the upload. A delegate that drops an upload tells the gateway, which may lack the denial. See [denials](../decisions/vote-denials.md).
- **Script:** The finder's script accepted only a receipt. Its ported copy accepts a prompt `vector_denied` from every gateway, and still fails on a 503.
- **Cost:** None. The vector is still not admitted in that attempt, since the request cannot be told from one that was delayed.
- **Tests:** `test_denied_vector_is_refused_for_the_rest_of_the_round` and `test_denied_vector_gets_the_receipt_of_the_admitted_one`.
