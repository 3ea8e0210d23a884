# hang-2: a proposer that is one height behind stalls every peer

**Found by** the history tester, a model.

**Symptom.** The path to the proposer dropped packets above 1,400 bytes. One round became final without its labels reaching
that peer. The next round was still open after 500 s, with the other four votes admitted.

**Cause.** Each role belongs to its first unsuspected candidate, and `Peer.handle_message` took any message as a sign of life.
A peer at a lower height answers pings, but discards every request of the attempt.

**Fix.** `LaggingPeers`, in the failure detector, so it covers every role. A message counts as silence if the receiver left its
height over 15 s ago. Neither a redial nor a partial frame clears the suspicion. A leader still expects the vote of such a peer
until the straggler timeout, and heartbeats go to another parent.

| option, considered only | why not |
| --- | --- |
| No grace period | Each peer is briefly behind while labels spread, so hedges would start in rounds without faults. |
| A timer from the first message of a lower height | The timers of voter, backup and each relay level would add up. |

**Cost.** A peer that needs over 15 s more than the others for a decision loses its roles until it has caught up.

**Tests.** `tests/simulation/test_lagging_peers.py`. The script, a race, passed 10 of 10 runs.
