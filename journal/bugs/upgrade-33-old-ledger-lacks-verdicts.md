# upgrade-33: a recovery withdrew settings that had applied before the upgrade

- **Found by:** the reviewer of the upgrade, a model, from reading. The test reproduced it.
- **Symptom:** `cluster recover` withdrew, with a warning, a settings order that a lost round had applied, although the new release had refreshed the ledger since.
- **Cause:** The ledger learns verdicts, and the options of removals, from each decision that it merges. It skipped those that release 0.3.0 had merged, and that release drops the new fields when it writes.
- **Fix:** `verdict_height` says how far these fields are complete. If it differs from `merged_height`, the next command that reaches a peer merges the chain from its start. `cluster upgrade` is such a command.
- **Limit:** If the chain is lost before any such command, no file has the verdict. The recovery then repeats the recorded orders if all of them change only timeouts, the target, the expiry or the retention, which no `Final` refuses. It also [keeps a raised minimum](recovery-41-first-round-has-the-old-minimum.md). Otherwise it withdraws and names them, like any whose verdict is unknown. No fix can do more: an applied and a refused quorum leave the same ledger of 0.3.0, and repeating the second is [operator-23](operator-23-recovery-applies-a-refused-order.md).
- **Cost:** One read of the whole chain after each write by 0.3.0.
- **Test:** `test_ledger_of_release_0_3_0_learns_the_verdicts_that_it_has_skipped` in `tests/operations/test_recovery_lists.py`.
