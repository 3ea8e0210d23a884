# answers-8: the stored encoding of the largest tally could not be decoded

- **Found by:** a tester, a model, through the library.
- **Symptom:** A tally of 1,000,000 rows and 2^24 classes was encoded without an error, and its decoding failed. The product encodes only smaller parts.
- **Cause:** `sort_indices` packs each key with its index into 63 bits, and did not check that they fit.
- **Fix:** Keys that do not fit are replaced by their ranks first. No payload that was decodable changes.
- **Cost:** One comparison for each sort.
- **Test:** `test_tally_of_the_largest_task_is_decoded_exactly` in `tests/tally/test_stored_codec.py`.
