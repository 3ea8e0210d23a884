# hang-40: The target timeout starts again under another proposer

- **Found by:** a developer, a model, in the simulator.
- **Symptom:** The first proposer is down when the round reaches its quorum, and returns later. The round then waits
  for another whole `--target-timeout`, six hours by default.
- **Cause:** The quorum time travelled only from the proposer to the other peers, and only a proposer stored it.
- **Fix:** Every server stores the earliest time that it has heard of, and `CellReport` carries its leader's. A server
  whose leader announces a later one corrects it with an `AdmitRequest`. Peers without a role take no part.
- **Cost:** In a round that waits for the target, one commit on each server, and 9 bytes in each report. The
  earliest time of any proposer counts, so a clock that is behind shortens the wait even after its proposer is gone.
- **Test:** `tests/simulation/test_quorum_time.py`.
