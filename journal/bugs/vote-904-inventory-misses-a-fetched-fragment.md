# vote-904: an inventory misses a fragment that a count has fetched

- **Found by:** seed 21 of `test_seed_violates_nothing_at_the_oldest_cluster_version`, on `503a74e7` only.
- **Symptom:** After an abort, the `Final` omitted an acknowledged vote of the aborted attempt, although two reachable servers had it (simulated). Its holders and its voter were down.
- **Cause:** Those servers had fetched the fragment to count it, and had it only in memory. A server read its inventory once, from the disk, and the fragment was saved later.
- **Fix:** The inventory includes the fragments in memory, and is listed again when their number or that of the rows changes.
- **Test:** `test_inventory_shows_a_fragment_that_a_count_has_fetched_after_the_first_poll`.

The same check also failed on seed 7447, for a vote that the round gave up after 300 s without a majority of the servers. That is the documented bound, so the check now excuses those votes. A second reader, a model, found the first excuse too wide; it now also names the height, and counts the servers that the abort lists.
