# vote-570: a wiped phone answered `already_voted` to the vector that was counted

- **Found by:** the simulator, seed 7368.
- **Cause:** After its disk was lost, the phone took a second vector. Until the receipt of the first arrived, it refused every other one, including the first.
- **First fix:** A phone without any vote record let such a request wait for that receipt. A phone that was restored from a backup has records, and still gave the wrong answer.
- **Fix:** Every phone waits for a receipt of the open round before it refuses a vector, since it cannot tell whether it was restored. The price: while no gateway answers, a second vector gets 503 instead of 409.
- **Test:** `test_wiped_phone_does_not_refuse_its_counted_vector_while_another_is_pending` and its twin for a restored phone, in `tests/simulation/test_intermittent.py`.
