# hang-710: one missing link kept released votes from being recovered

- **Found by:** a test whose voter moved into another cell ([registry](../decisions/registry.md)), and then a directed run.
- **Symptom:** An abort has released a cell whose three holders were down. One returns and is ready, but has no link to its parent in the relay tree. Its three acknowledged votes
  were still not recovered after 160 s, with 12, 18 and 24 servers (simulated). A round that needs them stalls; any other ends without them, with the abort on record.
- **Cause:** Polls collect the inventories. A relay that misses at most half of its children is not bypassed, since those have probably stopped ([hang-8](hang-8-relays-that-phones-cannot-reach.md)).
- **Fix:** A poll also bypasses a relay that has missed a holder of a released cell. The votes are then recovered within 20 s.
- **Cost:** Only after an abort. The parent repeats the poll for that relay's children, and waits once for a stopped holder that no cell has reported yet. Bypassing for every missed peer would add that timeout to each complete poll.
- **Limit:** A holder that neither its relay nor that one's parent reaches counts as down, and so does a child of the root that the proposer misses.
- **Test:** `test_vote_is_recovered_when_one_holder_returns_long_after_the_abort` in `tests/simulation/test_released_votes.py`.
