# gateway-3: an inquiry denied a vector that was counted

- **Found by:** the tester of the gateways, a model, on real processes.
- **Symptom:** After two checkpoints in one round, an inquiry about a vote with a receipt got 200 from every gateway.
- **Cause:** Each server looked only at its fragments, and those of a vote in the stored sum are erased. Absence of fragments was read as absence of the vote.
- **Fix:** If the ledger lists the voter, the gateway first compares the vector with the listed vote id. It waits while that id is being fetched, and answers 202 if it is equal or lost.
- **Cost:** An inquiry of a listed voter can load the ids of its batch, once.
- **Tests:** `test_inquiry_does_not_deny_a_vector_that_is_in_the_stored_sum`.
