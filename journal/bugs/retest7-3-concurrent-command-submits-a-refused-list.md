# retest7-3: a concurrent command published the server list of a refused order

- **Found by:** the tester of the fix of [orders-40](orders-40-concurrent-command-submits-a-refused-order.md), a model, on real processes.
- **Symptom:** `settings set` said "refused, and nothing changes", and the phones' list then had that order's lower minimum of votes.
- **Cause:** The command released the ledger's lock between the signatures of the list and of the order. Each command submits all pending orders.
- **Fix:** Both are signed under one lock, which is held until the peer has answered.
- **Test:** `test_server_list_of_a_refused_order_is_never_in_an_unlocked_ledger` in `tests/operations/test_repeated_orders.py`.
