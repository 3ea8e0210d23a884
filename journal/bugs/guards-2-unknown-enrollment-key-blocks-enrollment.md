# guards-2: one phone blocked all enrollment at a server

- **Found by:** the reviewer of the design, and then the tester of the gateways' guards; both are models.
- **Symptom:** A phone without a ticket, signed by an enrollment key that the chain did not have yet, visited once. That server then registered no valid ticket, and other servers kept closing its connections.
- **Cause:** The handshake accepts the key orders that the remote side supplies, so that a new peer can connect early. The phone's join was then queued as if the chain had verified it. All pending joins travel in one request, which the receiver refuses whole.
- **Fix:** `submit_signing_key` queues a join only if the chain's keyring authorizes it, as the ticket's route and `handle_join_request` do. The phone repeats its handshake at each visit, and joins once the key is submitted.
- **Cost:** One more check of a signature for each such handshake.
- **Tests:** `test_phone_of_an_unknown_enrollment_key_delays_no_other_enrollment`.
