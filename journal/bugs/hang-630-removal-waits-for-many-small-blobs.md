# hang-630: a removal waits minutes for the copy of small tallies

- **Found by:** simulator seed 710058 on `eeb85fd2` and the commits just before it, during the [review of changes and scale](../decisions/review-of-changes-and-scale.md). It takes about two minutes, and any change of the protocol changes its run, so it is no test.
- **Symptom:** `liveness: the removal of [...] has not happened within 150 s`. The removal is accepted, and its reason is that the other peers first copy labels and fragments. Nothing is lost.
- **What a trace shows:** The copy is slow, and not stuck: it went from round 2 to round 6, the last, in those 150 s. The peers sent 20,794 requests for about 650 blobs, with round trips of about 0.4 s, and most uplinks have 128 or 256 kbit/s.
  The trace is of the same seed with lost jobs, which fails in the same way for another batch.
- **Cause:** A tally of 2,000 probes is cut into over 100 blobs, and each keeper rebuilds each blob from several others, so round trips and headers dominate.
- **Confirmed** by a directed run (simulated; 128 kbit/s, round trips of 0.4 s): three new servers sent 1,175 requests for three tallies, one for each blob, and the removal took 69 s.
  A round with a checkpoint has 128 parts, which are part of the disk format, and a keeper fetches at most 16 at a time. A tally of full size is bound by the link instead.
- **Test:** `test_new_keeper_fetches_a_small_tally_with_few_requests` in `tests/simulation/test_repair_pacing.py`.
- **Tried:** 128 searches at a time instead of 16. A wiped keeper's copy of one tally (130 requests, 10 KB; round trips of 0.4 s) took 10.3 s instead of 12.3 s at 128 kbit/s, and 4.2 s instead of 6.1 s at 10 Mbit/s (simulated).
  It was not kept: the hashes of 64 requests and replies fill a thin link for longer than the 0.25 s that background work may use. Merging the present requests into one message would have the same limit.
  The request must name a range of the manifest, and no hashes, which needs new messages.
- **Fix:** Fewer blobs instead of larger requests. From cluster version 8, the SUM stage has one part for each 390 probes, at least 12 and at most 128. So 50,000 probes keep their 128 parts, and no part is larger than theirs.
  The record already names the parts of its digest, so no client changes. A wiped keeper's requests for a tally of 2,000 probes fell from 130 to 13, and their span from 7.6 to 2.5 s at 128 kbit/s, and from 6.2 to 2.3 s at 10 Mbit/s (simulated; round trips of 0.4 s).
- **Cost:** With few probes, 12 servers at most keep the running sums. Rounds of cluster version 7 keep their 128 parts, and so their slow copy, until they expire.
