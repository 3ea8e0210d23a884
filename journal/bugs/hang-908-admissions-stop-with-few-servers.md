# hang-908: the admissions stop in a first round with few servers (open)

- **Found by:** the final timing of `caf472da`, in one run of 1,000 real peers. It is probably a regression: `85cca663` took 8.3 s for that round with the same seed.

  ```sh
  scripts/uv run python -m benchmarks.harness.run slow_last_voter --peers 1000 --seed 12201 --rounds 3 --time-limit 120 \
      --set voting_seconds=36 min_voting_seconds=5 silent_share=0.03 has_wrong_hints=1
  ```

- **Symptom:** Round 1 was not final 120 s after the last submit. 166 votes were acknowledged in the first 15 s, and 4 in the next 35 s. So it began before the first fault, at 37 s. About 400 more followed after 135 s.
  One peer uploaded 942 V, and the mean was 14 V. The logs have 2,480 resets and 1,179 dials that timed out. The checks found only the late round.
- **Cause:** Not traced. It looks like a congestion that feeds itself. These changes can each turn a queue into further uploads: a voter leaves a stalled delegate (`e1ef74f6`), stalled connections count as an outage (`ab2b26fa`),
  and a server that measures a slow uplink declines votes (`f2824d5f`). Since `1a01f7e3`, such a fleet also uploads up to two fifths more than with 0.3.0. `1a01f7e3` passed this workload, but on another seed.
- **Tried:** 24 simulated fleets of 120 to 400 peers, with 90 to 95% behind NAT and windows of 0 to 36 s, all finished within 21 s. Four real runs of 250 peers had too short a time limit for their start-up, and show nothing.
- **Open:** No change was undone, since none is shown to be the cause. This workload had not run at 1,000 peers on any commit of the speed work, which was the mistake.
- **Test:** None. The command above needs 32 idle cores.
