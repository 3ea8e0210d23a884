# gateway-10: refused requests switched the task

- **Found by:** the tester of the gateways, a model, on real processes.
- **Symptom:** Phones named the announced file only in confirmations that got 409 `other_result`, and the next `Final` switched the task.
- **Cause:** Both routes recorded `ready_file_digest` right after the signature's check, and so before the checks of the decision hash and of the payload.
- **Fix:** A confirmation records it after its last check that can give a 4xx. A vote records it when its vector has been checked and the cell's leader has asked for the upload, or with its receipt.
- **Rejected:** Recording it only with the receipt. The cell closes in the entry that admits its last vote, so the proposer's poll can precede that receipt, and the switch would come a round late.
- **Limit:** A vote whose upload has begun can still get `round_closed`, if its cell gives it up. Its report then stands.
- **Cost:** None.
- **Tests:** `test_refused_requests_report_no_readiness`.
