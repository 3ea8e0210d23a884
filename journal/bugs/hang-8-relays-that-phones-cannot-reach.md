# hang-8: relays that the phones cannot reach stall a connected quorum

**Found by** the tester of large networks, a model. The simulator's lasting partial links then showed the general form.

**Symptom.** 20 of 70 servers lost their route to the phones. The round stayed open with `no_quorum`, although 90% were fully connected.

**Causes.**

1. A relay that missed most of its children was replaced by its parent, which cannot dial a phone either.
2. A relay that missed only a few was never replaced, even if the quorum needed them.
3. Heartbeats counted the report of one server for each node, so children that had turned to the standby were missing.

**Fix.**

1. If a missed peer is outbound-only, the node goes to its next candidate, to which that peer connects.
2. After a broadcast without a quorum, the next ones carry a `fallback_count` of 2, 4, then 8. So many further servers take a node, one after another,
   while any acceptor of its subtree is missing. Replies are sets, so they add up. A server that has completed a node repeats its reply at once.
3. Heartbeats count the union of the reports.

Trying further servers in every broadcast would add a timeout for each stopped phone to every poll, so it waits for a failure.

**Cost.** A proposer that has missed a quorum sends up to 9 times the relay messages for the rest of that attempt, and its complete polls wait for
each further server's timeout once. A peer that reaches none of the first 9 running servers of its parent node is still missed.

**Tests.** The last three of `tests/simulation/test_connected_quorum.py`, one for each cause.
