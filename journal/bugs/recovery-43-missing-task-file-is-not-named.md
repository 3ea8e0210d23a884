# recovery-43: a recovery did not name a task file that no backup has

- **Found by:** a tester, a model, once. The developer of the operator's tools, a model, reproduced it on a real server.
- **Symptom:** The recovery repeated a task order. `first_missing_round` stayed set, and nothing mentioned `task restore`.
- **Cause:** The ledger has the order, but only the operator has the file.
- **Fix:** The command names the file of the open or the announced task if its server cannot supply it.
- **Test:** `test_recovery_names_a_task_file_that_no_backup_has` in `tests/operations/test_recovered_settings.py`.
