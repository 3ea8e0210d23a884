# vote-310: a stored tally makes a released vote look like the counted one

- **Symptom:** A checkpoint lists a phone's vote, and an abort releases its cell. The phone, restored from a backup, votes another vector, which the
  `Final` counts. Once the tally was stored, a quorum of servers certified a `Participation` with the id of the *released* vector. The phone
  then holds three certificates that prove a broken promise, although the tally is right. A peer compares its own repeated vote with the same batch.
- **Cause:** `History.find_batch` searched the ledger's unsummed batches, then the batches of all checkpoints and aborts of the round, and only then that of the `Final`.
  The second step includes released batches. It is reached only after the sum has emptied the first, which is why no test of aborts saw it.
- **Fix:** It searches `Ledger.batches` and `Ledger.summed_batches`, which have exactly the listed voters. That also removes the scan of decisions.
- **Test:** `test_participation_has_the_counted_vote_id_after_an_abort_has_released_another` in `tests/gateway/test_rounds.py`.
