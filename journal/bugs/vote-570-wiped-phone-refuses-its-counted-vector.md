# vote-570: a wiped phone answered `already_voted` to the vector that was counted

- **Found by:** the simulator, seed 7368.
- **Cause:** After its disk was lost, the phone took a second vector. Until the receipt of the first arrived, it refused every other one, including the first.
- **Fix:** A phone without any vote record lets such a request wait for that receipt.
- **Remains:** A phone that is restored from a backup has records, and can give that answer for one round trip. The vote stays counted, and a repeated request is acknowledged.
- **Test:** `test_wiped_phone_does_not_refuse_its_counted_vector_while_another_is_pending` in `tests/simulation/test_intermittent.py`.
