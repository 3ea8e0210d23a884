# hang-1001: an idle network recorded no sum while its proposer had partial links

- **Found by:** a fixer, a model, in the simulator. It followed the lead that a rival proposer finishes checkpoints without the sums of the first one.
- **Symptom:** In 300 runs of 7 to 15 servers, the proposer lost some links after a `Final`, and up to three peers voted in the next round. In 8 runs, all without a vote, no decision recorded the tally within 900 s.
  The votes stayed on the disks, and some servers reported a `first_missing_round`. No round was delayed, and nothing was lost.
- **Wrong guess:** The lead's rival was not the cause. Those runs had no decision at all. In the other 292, the sum was recorded within 132 s.
- **Cause:** The proposer had stored the sum, but reached no quorum, or no leader of a cell. Its successor missed it, and had the same work. But some electors still reached the proposer, so they refused the successor's pre-vote.
  Only a peer that has been addressed leads beside the first candidate, and without votes no cell addresses anyone.
- **Fix:** If a final round's sum is unrecorded after `repair_delay`, 10 minutes, of one height, a candidate counts as addressed. It still leads only while it misses all earlier ones. A lost tally does not count.
  All 8 runs then record the sum, after 636 to 644 s. So did 300 further runs without votes; 12 of them took over 10 minutes, and the slowest took 1,066 s, ending with an abort.
- **Options not taken:** A shorter delay would start a second fold beside one that is merely slow, as on thin links. Making every later candidate lead in turn would start duels whenever a sum cannot be stored at all.
- **Cost:** After those 10 minutes, one broken link between the first two candidates can cost a second fold and a preempted ballot.
- **Left:** The sum waits for a vote or a heal if no candidate both misses all earlier ones and reaches a quorum. No run had such links.
- **Test:** `test_idle_network_records_a_sum_although_its_proposer_reaches_no_quorum` in `tests/simulation/test_connected_quorum.py`.
