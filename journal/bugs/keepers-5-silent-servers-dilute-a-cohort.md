# keepers-5: silent servers reduced a cohort's share of a large group

- **Found by:** the second reader of [keepers-1](keepers-1-absent-servers-reduce-the-tolerated-loss.md), a model, by reading. It was reproduced in the simulator only.
- **Symptom:** Of 40 servers among 100 peers, 30 are one cohort. With 5, 6 or 7 of the others stopped for under 10 minutes, the status was null, but the loss of the cohort took the tally of a round in that time.
  With 2 or 4 stopped the tally survived. With 8, or with 5 to 8 after 700 s, the round was reported.
- **Cause:** Above 32 servers, the status took the cohort's share of all keepers (75%), and applied it to the reachable ones: 26 of 35, not 30.
- **Fix:** It takes the larger of the cohort's shares of both groups. The same function decides whether absent keepers lose their shares during a removal, in cluster version 8, which can now happen sooner.
  The shares themselves are still too small: [keepers-6](keepers-6-shares-of-a-large-group-do-not-grow.md).
- **Test:** `test_large_group_reports_the_loss_among_all_servers` in `tests/simulation/test_tolerated_loss.py`.
