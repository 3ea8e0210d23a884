# limits-11: a lost server made the others count earlier batches again (open for two servers)

- **Found by:** a run with 1,000,000 phones ([folds](../decisions/folds.md#open-problems)); seen again at 40,000 after the fix of [limits-2](limits-2-lost-server-stalls-a-large-round.md).
- **Symptom:** With one of seven servers killed at 98% of 24,005 votes, the decision took 62 s on a busy machine. With 1,000,000 phones it took 37 s, and 246 visits failed.
- **Cause:** A running sum was only in its executor's memory, and a change of the reachable servers moved every range. The new executors needed each batch that was not in the stored sum, so its holders counted it again.
- **Fix:** Two servers keep each sum, in an order that survives a loss ([options](../decisions/standby-sums.md)).
- **Result:** [23 to 46 s](../decisions/rebuild-window.md#with-standby-sums) in the first case, and [13 and 14 s](../decisions/nine-machines.md#where-the-decision-waits) in the second, where no visit failed. Both still miss their targets, of 30 s and 10 s; the links have the profiles.
- **Cost:** Each batch is sent and merged twice. A server's peak memory rose from 2.9 to 3.6 GB, though in a run of four rounds instead of two, and a vote's CPU time by 3%.
- **Not covered:** Two servers that are lost together and share a part, a restart of both, and the join or removal of a server still cause a recount. The first is open: `test_lost_zone_causes_no_recount_of_the_slices_of_other_servers` is expected to fail. Surviving a zone of three would take four copies of each sum, since the roster names no zones.
- **Tests:** In `tests/gateway/test_lost_zone.py`: `test_lost_server_causes_no_recount_of_the_slices_of_other_servers`, and the next four that pass.
