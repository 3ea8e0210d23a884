# limits-5: confirmations loaded hundreds of old heights in one event

- **Found by:** the tester of limits, a model, with phone indices near 16,000,000 and a round of 200 checkpoints. The reviewer of the design, a model, found the old registries and the replay by reading.
- **Symptom:** No server answered for 11 to 21 s of its CPU time once the phones confirmed.
- **Cause:** Three costs multiplied.
  - One merge of confirmations loaded every batch of under 100 votes, and the repair of vote ids every height of a round.
  - Each old registry counted its changes in an array with one entry for each index: 128 MB.
  - It also reverted all later changes of the phones, and decoded every earlier decision with a removal or a link rate. A phone's request for an old result did that too, only for the number of members.
- **Fix:**
  - An event loads at most 8 batches or 20,000 ids for phones, and 8 heights for the repair. The other batches follow in the background, and the gateway repeats its request.
  - The sets of phones have snapshots, and the log between two is sorted instead of counted. The table's changes are kept in segments of 16 decisions, so an old table decodes at most 15.
  - The number of members is stored for each change.
  - The record and the stored tally of an old round need no ledger: the chain's index has each round's number of batches, in 5 bytes. Before, the reader and each keeper that it asked replayed the round in one event.
  - For a confirmation, the ledger of an old round is replayed 16 decisions at a time.
- **The same mistake elsewhere:** The replay at a start examined every recorded sum for each decision, which is quadratic in the retention. It now removes only the rounds that expire.
- **Cost:** Memory: 8 bytes for each change of the registry, 4 for each removal, a second copy of each always-on peer that has joined, and snapshots of at most a quarter of the log. A confirmation whose batch must wait is repeated once or twice.
- **Not covered:** An old table is still built in time proportional to its members and all removals before it, like a current one.
- **Tests:** `test_old_registry_needs_a_bounded_part_of_the_chain`; in `tests/gateway/test_bounded_work.py`, the two tests of loads in each event, those of an old round's confirmation, record and tally, and that of the replay.
