# known-6: a recovery cannot reach a key rotation over 1,000 orders after the backup (open)

- **Found by:** the developer of the recovery fixes, a model, by reading. A test on a real server shows it, with the limit lowered to 2.
- **Symptom:** `cluster recover` fails with "the operator has not signed this recovery".
- **Cause:** The request carries one message of orders. If the rotation is beyond it, the server does not know the key that has signed the recovery.
- **Considered:** The request could carry the rotations apart from the other orders, or the server could collect several messages first. Both change what acceptors verify, and neither was built.
- **Test:** `test_recovery_reaches_a_rotation_beyond_one_message` in `tests/operations/test_repeated_orders.py` is expected to fail.
