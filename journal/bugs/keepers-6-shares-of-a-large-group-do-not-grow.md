# keepers-6: the shares of more than 32 servers do not grow while some are absent (open)

- **Found by:** the second reader of [keepers-1](keepers-1-absent-servers-reduce-the-tolerated-loss.md), a model, by reading. It was reproduced in the simulator only.
- **Symptom:** In the fleet of [keepers-5](keepers-5-silent-servers-dilute-a-cohort.md), a tally that is stored while 5 to 8 servers are absent does not survive the loss of the cohort. The status names the round as missing.
- **Cause:** With more than 32 registered servers, `_plan_group` limits the loss to three quarters of the servers that get a share.
- **Tried:** Planning the shares for the number of servers that the loss takes of all registered ones. Two forms failed the test below: they kept the loss as a percentage of the group, which a brief absence dilutes.
  The third used the fixed number, and passed it. But the fragment indices then run out, and each server gets a whole copy. The table has the stored multiple of the tally (calculated), with a loss of three quarters of the servers.

  | servers of the peers | today | tried, with 5% absent | tried, with 10% absent |
  | --- | --- | --- | --- |
  | 40 of 100 | about 6 | 8 | 36 |
  | 100 of 300 | about 7 | 8 | 90 |
  | 300 of 1,000 | about 7 | 9 | 270 |

  It was not kept: an ordinary dropout of 10% would make the writers send hundreds of tallies over thin links. Only that one test ran with it.
- **Not tried:** An erasure code with more fragment indices, which is a new format; or growing the shares only while the indices last, which would cover absences of about 5%. No proof excludes a fix.
- **Test:** `test_tally_of_a_large_group_survives_the_loss_among_all_servers` in `tests/simulation/test_tolerated_loss.py` is expected to fail.
