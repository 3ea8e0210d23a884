# hang-908: the admissions stop in a first round with few servers

- **Found by:** the final timing of `caf472da`, in one run of 1,000 real peers. `caf472da` and `1a01f7e3` then each stalled in three of three runs of that seed, though without a healthy control. The cause is older than the speed work.

  ```sh
  scripts/uv run python -m benchmarks.harness.run slow_last_voter --peers 1000 --seed 12201 --rounds 3 --time-limit 120 \
      --set voting_seconds=36 min_voting_seconds=5 silent_share=0.03 has_wrong_hints=1
  ```

- **Symptom:** Round 1 was not final 120 s after the last submit. The admissions nearly stopped after 15 s, before any fault. One peer uploaded 942 V.
- **Cause:** One cell had 1,000 voters, and a leader of 1 Mbit/s. It dispersed its own vote at that rate, its queue overflowed, and it took its stalled connections for an outage of the holders.
  Each change of its suspicions then sent a message to every voter, which kept the queue full. The voters adopted the suspicions, and uploaded to other delegates: the worst peer was a delegate.
  Release 0.3.0 has the same fault, with other rosters. Placement version 3 made it likelier, since more holders move the leader to a slower rank.
- **Fix:** A holder that is too slow for its cell leads only if none is faster, and delegates its vote. A leader paces its messages to voters and its repetitions, and bounds its requests for receipts.
  A voter stops probing a delegate that has had time to disperse. [The decision](../decisions/slow-leaders.md) has the trace and the numbers.
- **Cost:** A leader that is still too slow admits votes less often. A delegate that falls silent with a backlog is replaced after its suspicion, and not after a hedge timeout.
- **Tests:** `tests/simulation/test_slow_leader.py`. Each of its tests fails without the fix.
