# hang-610: a substitute got a proposal once for each node that it served

- **Found by:** the simulator, seed 204 on `1ecf354b`. Only a bare quorum ran, and each chunk blocked its connection for 2 s.
- **Cause:** An abort with 18 removals had 24 chunks. One peer served three nodes of the relay tree, and got all chunks three times on one connection: 138 s. The request for its second node also waited behind the chunks of the first.
- **Fix:** The nodes of one peer share the chunks of a proposal, and a sender skips those that it has already sent to that peer, except in a repetition. It sends all requests before any chunk.
- **Failed attempt:** Sharing alone. The second node's transfer then began only after the first had ended, and reported no progress, so the proposal was broadcast again every 8 s.
- **Test:** `test_connection_carries_each_chunk_once_for_all_nodes_that_its_peer_serves`.
