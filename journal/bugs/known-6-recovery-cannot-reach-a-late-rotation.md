# known-6: a recovery could not reach a key rotation over 1,000 orders after the backup

- **Found by:** the developer of the recovery fixes, a model, by reading. A test on a real server showed it, with the limit lowered to 2.
- **Symptom:** `cluster recover` failed with "the operator has not signed this recovery".
- **Cause:** The request carried one message of orders. If the rotation was beyond it, the server did not know the key that had signed the recovery.
- **Fix:** The request also has the later rotations, of which there are at most 24. Only that server verifies the recovery's order, so nothing changes for the acceptors. They do verify the removals, so a decision omits those until it can record the rotation. The field is omitted when empty, for servers of 0.3.0.
- **Rejected:** A decision with the rotation and without some earlier orders. It would overtake those for good.
- **Test:** `test_recovery_reaches_a_rotation_beyond_one_message` in `tests/operations/test_repeated_orders.py`.
