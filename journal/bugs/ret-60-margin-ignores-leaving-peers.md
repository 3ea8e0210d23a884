# ret-60: during a handover, a round does not survive the loss of 30% of the registered peers

**Found by** seed 7100050, in the batch for hang-8. It was not shown on real processes.

**Symptom.** Of 7 registered peers, 4 were leaving. Every `first_missing_round` was null, and a round had its votes on only 2 disks.

**Cause.** `build_repair_view` took the tolerated loss as 30% of the peers that are not leaving. The promise counts all always-on peers.

**Fix.** It counts them all. The existing limits for scarce servers still apply.

**Cost.** While many peers leave, the others may store more parity than they need afterwards. Not measured.

**Test.** `test_tolerated_loss_counts_the_leaving_peers` in `tests/protocol/test_repairers.py`.
