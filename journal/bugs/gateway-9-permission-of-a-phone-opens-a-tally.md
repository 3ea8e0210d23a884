# gateway-9: a phone's permission opened a tally to another reader

- **Found by:** the tester of the gateways, a model, on real processes.
- **Symptom:** A client with a gateway's read-only token passed the permission that the operator had signed for a phone, and got the protected tally.
- **Cause:** Other peers must accept a phone's permission from any listed server, since that server reads for the phone. The local API applied the same rule to its own clients.
- **Fix:** A request carries the phone that has signed it, if any. The permission must name that phone, and otherwise this peer. The gateway's own filter of the query string is gone.
- **Cost:** None.
- **Tests:** `test_permission_of_a_phone_serves_only_that_phone`.
