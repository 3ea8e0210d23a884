# hang-201: holders reread the fragments of all aborted attempts every 8 s

Superseded by [the ledger](../decisions/ledger.md).

- **Found by:** the tester of fleets, a model, by reading. A developer, a model, counted the reads in the simulator.
- **Symptom:** After 8 aborts, each holder read each aborted height's fragments twice in one short carry-over. The 24,000
  full-size votes of a quorum of 40,000 phones are over 2 GB for each height. No run had that size.
- **Cause:** `EvidenceReporter` needs only the vote ids, but took them from each height's `VoteStore` whenever its cache expired.
  `HeightStates` keeps four idle stores, so from the fifth abort on each load evicted one that the next refresh needed.
  Each load also built the height's epoch, even if it had no vote.
- **Fix:** `HeightStates.load_stored_ids` keeps the ids after the store is unloaded. Only a loaded store changes them, so the
  answers are the same. A restarted holder reads each height once.
- **A wrong guess:** The lead came from a run with 600 votes, whose carry-over slowed from 5 votes a second to about 1 after the
  leader was killed. That run had one abort and idle CPUs, so this was not its cause. In the simulator, each holder carries
  1.1 full-size votes a second, of 200 votes as of 590. With the leader stopped, one of four holders gets half of the votes, and
  finishes alone. That time is linear in the votes, and is unchanged.
- **Test:** `test_carry_over_rereads_no_fragments_of_an_earlier_abort` in `tests/simulation/test_many_aborts.py`.
