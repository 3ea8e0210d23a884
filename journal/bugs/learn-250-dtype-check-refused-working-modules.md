# learn-250: the dtype check refused working modules

- **Found by:** the third tester of the clients, a model, on real processes.
- **Symptom:** With int32 and int64 tokens, `TorchLearner` raised on 321 rows for a module that refuses a batch of one row, and on a distant probe outside its embedding. Checkpoints did not resume.
- **Cause:** Since [learn-210](learn-210-dtype-check-covered-one-batch.md), the check ran every slice of `batch_size` rows, and attributed each error to the dtype.
- **Fix:** The last batch overlaps the previous one. A batch that fails with both dtypes is skipped.
- **Cost:** The other rows of a skipped batch are not compared.
- **Test:** `test_dtype_check_accepts_a_remainder_of_one_row_and_a_distant_probe`.
