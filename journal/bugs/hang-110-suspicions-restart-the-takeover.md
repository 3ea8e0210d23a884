# hang-110: brief suspicions of a leader kept its backup from ever taking over

- **Found by:** the simulator, seed 1410160; a developer, a model, traced it. It was not shown on real processes.
- **Symptom:** The leader's messages reached the servers, but no phone. The phones asked the backup, and the round had 5 of 11 votes after 620 s.
- **Cause:** A backup leads beside a reachable predecessor after 15 s of requests. This one suspected the leader for a moment every few seconds,
  and each suspicion reset that time. Why it did so was not traced.
- **Fix:** While the backup suspects its predecessors, that time runs backwards instead. A long suspicion still clears it.
- **Test:** `tests/simulation/test_backup_takeover.py`.
