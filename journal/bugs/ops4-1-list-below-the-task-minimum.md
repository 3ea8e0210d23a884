# ops4-1 and ops4-2: a server list below the task's minimum stopped the keyboards for good

- **Found by:** the fourth tester of the operator's tools, a model, on real processes.
- **Symptom:** Keyboards refused every round, and neither a higher minimum nor `gateway publish` helped. In ops4-1, an order below the task's minimum was interrupted before its refusal, and the next command recorded it with its list. In ops4-2, a recovery reverted a task switch, and repeated the lower minimum that only the later task allows.
- **Cause:** Each list took the lowest minimum of all pending orders, also of one that a `Final` would refuse. Phones obey the list at once, and only a `Final` could end that order.
- **Fix:** `settings set` signs no list for a minimum below that of the open or the announced task. No list has a lower minimum than the open task, unless the network has. The pending order is then refused, also by release 0.3.0, since the list promises more.
- **Risk:** A `Final` between a list's signature and its decision can still apply that order: after a task switch, or with a proposer of 0.3.0. The command therefore compares the recorded list with the network, and fails if it promises more.
- **Cost:** After ops4-2, the operator must lower the minimum again.
- **Test:** The first three tests of `tests/operations/test_refused_orders.py`. The tester's scripts pass, the first with `--other-order`.
