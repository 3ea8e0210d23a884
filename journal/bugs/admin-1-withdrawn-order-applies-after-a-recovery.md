# admin-1: a settings order that a recovery had withdrawn applied afterwards

- **Found by:** the third tester of the operator's tools, a model, on real processes.
- **Symptom:** Three of five servers died, and `settings set --retained-rounds 1` timed out. `cluster recover` said that it withdraws the order. The order then applied, and final tallies were deleted.
- **Cause:** The fix of [operator-23](operator-23-recovery-applies-a-refused-order.md) removed the order only from the ledger. Its signature stayed valid, and the surviving server repeated it from memory. That fix was tested only with restarted servers.
- **Fix:** The recovery's decision records an order without an effect, the revocation of a key of zeros, with the sequence of the last withdrawn order. A sequence applies once, so no copy of the old order can apply. If an adopted proposal has recorded the old one first, the command says so.
- **Rejected:** Peers could discard their pending settings orders at a recovery's decision. That misses a file of `keys list --output`, and servers of 0.3.0. A new action would need a cluster version.
- **Cost:** One more order in the chain for such a recovery.
- **Test:** `test_withdrawn_order_in_a_survivors_memory_never_applies` and `test_ledger_keeps_an_order_that_the_peers_record_during_a_recovery` in `tests/operations/test_reverted_changes.py`.
