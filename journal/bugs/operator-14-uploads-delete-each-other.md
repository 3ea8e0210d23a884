# operator-14: two uploads of tasks delete each other

- **Found by:** the tester of the operator's procedures, a model.
- **Symptom:** Two concurrent `task publish` through one server never ended.
- **Cause:** Of the files that no order names, the server kept only the last. The client began again whenever its offset fell to 0.
- **Fix:** The server also keeps each upload that has had a request within `submission_lifetime`. The client fails if a part does not advance the offset.
- **Cost:** An abandoned upload stays until an upload or an order comes after that time.
- **Tests:** `test_concurrent_uploads_both_complete_and_an_abandoned_one_is_deleted` in `tests/changes/test_task_orders.py`;
  `test_upload_fails_if_the_server_discards_it` in `tests/changes/test_task_commands.py`.
