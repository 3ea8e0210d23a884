# phonetest-1: phones stayed with one gateway of a shared name

- **Found by:** the tester of the phones' connections, a model, on real processes, in Python and Java.
- **Symptom:** Five gateways shared a name, with one address each. With the first one paused, or cut off from the others, every visit of every phone timed out.
- **Cause:** Both clients left an address only if TCP failed. The failover changes the URL, and there was only one.
- **Fix:** After no answer, a 429 or a 5xx, the next connection to a name with several addresses begins at the next one.
- **Limit:** Android chooses the address by itself, so there the gateways need their own names. That is from reading, and was not run.
- **Test:** `test_phone_leaves_an_address_that_accepts_connections_and_does_not_answer`.
