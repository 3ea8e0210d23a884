# keepers-6: the shares of more than 32 servers do not grow while some are absent (open)

- **Found by:** the second reader of [keepers-1](keepers-1-absent-servers-reduce-the-tolerated-loss.md), a model, by reading. It was reproduced in the simulator only.
- **Symptom:** In the fleet of [keepers-5](keepers-5-silent-servers-dilute-a-cohort.md), a tally that is stored while 5 to 8 servers are absent does not survive the loss of the cohort. The status names the round as missing.
- **Cause:** With more than 32 registered servers, `_plan_group` limits the loss to three quarters of the servers that get a share.
- **Not tried:** Without that limit, the search for a share size can fail, since the fragment indices of a large group run out. It would need whole copies on dozens of servers, or fewer keepers with larger shares.
  Either changes what every writer and repairer computes, and too little time remained to test that. No proof excludes a fix.
- **Test:** `test_tally_of_a_large_group_survives_the_loss_among_all_servers` in `tests/simulation/test_tolerated_loss.py` is expected to fail.
