# ret-280: a readable tally was reported as lost

- **Found by:** the independent check, on real processes. One server listed a round in `lost_tally_rounds` for 22 s, while every peer served its tally.
- **Cause:** The server restarted, and searched for a blob of the open round's sum. The final sum had replaced that, so the keepers had deleted it, and
  all answered that they lack it. The failed search counted as a loss until its lease ended.
- **Fix:** A search remembers which sum was recorded when it began, and proves a loss only while that one is. The repair drops its requests for a replaced sum.
- **Test:** `test_failed_search_in_a_replaced_sum_is_no_loss`, for the first part. Two attempts to reproduce the whole order of events in the simulator
  failed: deleting the blobs by hand violates the deletion check, and losing every `BlobRequest` also stops the final count.
