# hang-60: a poll with fallbacks takes minutes to complete

- **Found by:** a search of new simulator seeds (503264). A developer, a model, traced it.
- **Symptom:** 42 of 69 peers were fully connected, and the others silent. One poll missed the quorum. The next had it
  within seconds, but was complete only after 85 s, and the abort that the round needed waits for a complete poll.
- **Cause:** After a missed quorum, further servers take each relay node whose subtree lacks an acceptor
  ([hang-8](hang-8-relays-that-phones-cannot-reach.md)). They follow each other, each does the same for its children, and
  each needs its own timeout for every silent peer. That time grows exponentially with the depth of the tree.
- **Fix:** Once a poll has a quorum, its root repeats the request with a `fallback_count` of 0, and each node passes that on.
- **Rejected, not tried:** No fallbacks below a further server. Two servers with partial links on one path would hide a peer again.
- **Cost:** One more request for each pending node. A peer that only a further server reaches can be listed as
  unreachable if the quorum does not need it, as in any first poll. A poll without a quorum is as slow as before.
- **Test:** `tests/simulation/test_relay_fallbacks.py`. With the fix alone, the seed passes. Not run on real processes.
