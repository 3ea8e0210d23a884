# limits-13: a server with a new disk blocked itself and another, and caused a recount

- **Found by:** the fixer of limits, a model, who deleted the state of a counting server at 70% of a round of 1,000,000 phones, and logged every event over 100 ms.
- **Symptom:** That server was blocked for 3.7 s, and another one six times for 0.6 to 2.4 s. It had the holders count six batches again, one after the other, and the round's decision took 22 s.
- **Cause:** Three separate ones.
  - `Disk.list_names` scanned all unsynced rows. A catch-up writes thousands, and then lists two tables for each height.
  - The repair of vote ids opened eight further heights in each check, so one frame requested the closed sets of a whole round. The source loaded them in one event, and again when the requests were repeated.
  - The returned server was the first executor of its running sums again. It recomputed them, and the urgent fold waited for it, although their standbys had them.
- **Fix:** The disk knows which tables and numbers have unsynced rows. The repair awaits about 10,000 ids, or one height, at a time. A returned server that lacks more than two batches refuses its SUM tasks until the next fold, so their standbys run them.
- **Cost:** The vote ids of a large round arrive one height after the other. If the standby has returned too, it counts again on demand instead of in the background.
- **Not covered:** The catch-up still registers all phones in one event: 2.0 s for 1,000,000, before that server is ready. The bound on the requests has run only in the simulator.
- **Tests:** `test_listing_of_a_height_scans_no_unsynced_rows_of_other_tables`, `test_repair_of_vote_ids_requests_a_bounded_number_at_once`, `test_server_with_a_new_disk_causes_no_recount`.
