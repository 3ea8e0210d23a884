# limits-2: without link rates, one lost server stalled a large round until its abort

- **Found by:** the tester of limits, a model: seven servers, 24,005 votes of 62 KB, and the leader killed at 98% of them.
- **Symptom:** The tally timeout aborted the attempt, and the round was decided 458 s after its last receipt. With rates in the roster it took 69 to 107 s.
- **Cause:** Only a vote registers a measured rate, so these servers kept the default of 1 Mbit/s. Its window fitted no batch, and one single rebuild. With a larger window, decoding each vote to verify its id took most of the time.
- **Fix:** Batches size themselves by their replies, and check a vote by its parity ([options](../decisions/rebuild-window.md)). A server that may never vote sizes its other background transfers by its own measurement.
- **Result:** The same scenario had no abort and no single rebuild, and was decided exactly, 62 s after the last receipt. That is one run, on a machine with a load of 40 on 32 cores. After the fix of [limits-11](limits-11-lost-server-causes-a-recount.md), three runs took 23, 46 and 35 s, so the target of 30 s is still missed ([profile](../decisions/rebuild-window.md#with-standby-sums)).
- **Cost:** A batch waits for one more holder than it needs. If a holder that it asks is silent, the others are asked 2 s later.
- **Tests:** `test_batches_grow_beyond_a_window_that_fits_one_vote` and the two after it; `tests/tally/test_restored_fragments.py`.
