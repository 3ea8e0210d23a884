# ops-620: the task of a failed command replaced one that was published after it

- **Found by:** reading, in the [independent check of changes](../decisions/independent-check-of-changes.md).
- **Cause:** `task publish` signed no order if its task was already the announced one. It asked only the peer, and not the operator's ledger.
  Publish X; publish Y, which times out or loses its connection; publish X again to withdraw Y. The last command reported success, but the peer or the next order then submitted Y, which replaced X.
- **Fix:** The command signs nothing only if the announced order is also the ledger's newest one for a task.
- **Test:** `test_announced_task_replaces_the_order_of_a_failed_command`.
