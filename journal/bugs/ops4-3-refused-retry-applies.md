# ops4-3: an order applied after "the order is refused, and nothing changes"

- **Found by:** the fourth tester of the operator's tools, a model, on real processes.
- **Symptom:** `settings set --signed-reads` timed out at one server. A restarted one refused the retry, and the order then applied.
- **Cause:** A retry reuses the signed order. After any error, it removed that order only from the ledger, while the first server kept submitting it.
- **Fix:** A refused retry submits an order without an effect that overtakes the first, as a [recovery](admin-1-withdrawn-order-applies-after-a-recovery.md) does, and reports what the chain then has. After any other error, the ledger keeps the order.
- **Cost:** A refused retry waits for a decision, up to a minute during a round.
- **Test:** The last two tests of `tests/operations/test_refused_orders.py`. The tester's script passes.
