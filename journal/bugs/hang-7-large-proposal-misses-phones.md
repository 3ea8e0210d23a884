# hang-7: after a mass loss, a large proposal reaches no quorum of an outbound-only fleet

**Found by** the tester of large networks, a model.

**Symptom.** 125 of 200 peers ran and had voted. With labels of 112 KB the round was neither final nor aborted; with 84 KB it was final.

**Cause.** Above 24 chunks, `Relay._select_server` gave a lost relay's node to the spare before the standby. The spare cannot dial an
outbound-only child, which connects to the standby. Each poll, being small, found a quorum, and each proposal missed it.

**Fix.** The spare comes first only if it can dial every acceptor among the node's children. The fallback of hang-8 covers any other wrong choice.

**Cost.** In such a fleet a standby sends large labels for two nodes. Not measured.

**Test.** `test_large_proposal_reaches_the_outbound_only_children_of_lost_relays` in `tests/simulation/test_connected_quorum.py`.
