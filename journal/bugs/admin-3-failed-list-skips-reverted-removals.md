# admin-3: a recovery whose server list failed left a removed phone registered

- **Found by:** the third tester of the operator's tools, a model, on real processes.
- **Symptom:** `cluster recover` could not publish its list, since `gateway-authority.key` was missing. The operator ran the `gateway publish` that the error advised. A phone whose removal the restore had reverted then voted, and was counted.
- **Cause:** After the quorum, the command publishes the list, repeats revocations, and repeats removals. Any error ended it, and named only its own remedy. An unfinished key order or a lost peer that was not removed skipped the removals too.
- **Fix:** Each step runs even if an earlier one has failed, and the command fails with all errors.
- **Test:** `test_failed_server_list_does_not_skip_a_reverted_removal` in `tests/operations/test_reverted_changes.py`.
