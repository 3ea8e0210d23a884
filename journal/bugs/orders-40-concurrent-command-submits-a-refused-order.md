# orders-40: a concurrent command submitted an order that was reported as refused

- **Found by:** a lead from reading, which the developer of the operator's tools, a model, reproduced with two commands, a real server and a stub for the refusal.
- **Symptom:** `settings set` said "the order is refused, and nothing changes", and the chain had that order.
- **Cause:** The order was in the ledger, and the lock was free, until the peer had refused it. Every command submits all pending orders.
- **Fix:** The command holds the lock until the peer has answered its first request.
- **Test:** `test_concurrent_command_does_not_submit_a_refused_order` in `tests/operations/test_repeated_orders.py`.
