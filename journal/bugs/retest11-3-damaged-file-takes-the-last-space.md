# retest11-3: the kept copy of a damaged state took a phone's last space

- **Found by:** a tester of the fix of retest8-2, a model, with a Java phone on real processes in 2 of 2 runs.
- **Symptom:** With 330 KB free and 50,000 probes, each voting visit ended with ENOSPC, from the second round after a repair on.
- **Cause:** `state.damaged` stayed for ever, and took the space that the replacement of the state needs. The Python phone did the same.
- **Fix:** Both keep that file only if 32 MiB are free. No program reads it.
- **Test:** `test_repair_on_a_nearly_full_disk_keeps_no_damaged_file` in `tests/clients/test_free_space.py`.
