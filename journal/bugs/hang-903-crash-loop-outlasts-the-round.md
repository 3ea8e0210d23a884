# hang-903: a server in a crash loop keeps a round on thin links undecided

- **Found by:** the existing `test_round_outlasts_a_long_recovery[5-3-20]` in `tests/simulation/test_crash_loops.py`.
- **Symptom:** One of five servers returns with an empty disk every 20 s, and every uplink has 64 kbit/s. The round is not decided after 600 s (simulated).
- **Wrong guess:** The case began to fail with `1f5be10d`, so that commit was blamed. It only changed the order of events. The case had passed because it met no abort; after one, the `Final` needs a stored sum.
- **Causes:** Three things kept that sum from being stored.
  1. Consumers returned to the restarted server as soon as it answered, and it began its tasks anew.
  2. After each start it also fetched the inputs of its running sums, unasked. That took up to 160 KB of one source's uplink in each 20 s, which is all of it, and the receipts of the blobs queued behind it.
  3. Each new disk caused a checkpoint, which voided the receipts so far.
- **Fix:** A peer whose connection has failed three times in two minutes is the last executor of every task. A server that starts with an empty chain adds its running sums only on demand for the first minute. A closed round has no checkpoint merely to renew a restarted server.

  | changes | decided after, s (simulated) |
  | --- | --- |
  | 1, 2 or 3 alone | over 600 |
  | 1 and 2 | over 600 |
  | 1, 2 and 3 | 275 |
  | 1 and 2, and blobs skip that server | 380 |
  | 1, 2 and 3, and blobs skip that server | 211 |

  The blobs still go to that server: it would otherwise be a running keeper without a share.
- **Also tried:** Counting the restarts for each job. Jobs end with their height, before they have seen enough. Counting only refused dials never fired, since the server listens again at once.
- **Cost:** A server with a new disk starts its running sums up to a minute later.
- **Test:** That case, and `[5-3-21]`.
