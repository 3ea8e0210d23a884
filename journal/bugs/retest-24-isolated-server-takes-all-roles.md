# retest-24: one server without links to the others aborted their attempt, and became the only holder

- **Found by:** a tester of this round's fixes, a model, on real processes; 0.3.0 has it too.
- **Symptom:** Of 6 servers and 10 outbound-only peers, one server lost its links to the other five, and voted. Within 18 s it had aborted the healthy attempt. It then held every vote alone, and the five could neither vote nor read tallies.
- **Cause:** With the outbound-only peers it was a quorum, and to it the other holders looked dead. Only a proposer without a role delayed its abort, and only by 30 s while its own vote waited.
- **Fix:** A server that misses more holders than it reaches servers looks for its cell's leaders through the [tunnel](../decisions/holder-tunnel.md). If one answers, it sends its vote that way, as in [hang-90](hang-90-phones-dial-no-omitted-server.md), and takes the long timeout of a split for its abort.
  No server's vote shortens that timeout. It still aborts after 30 s if an outbound-only voter turns to it, or if enough listed votes get no decision.
- **Rejected:** Only giving that proposer the timeout of a split. Its own vote would cause the same abort after 30 s, in every round that lasts so long.
- **A race that it showed:** After 300 s, the probes for a released holder had backed off to one in 5 s, and a `Final` could fall between two of them. The first poll after the cells begin to close now restarts such a search, which costs that round up to 4 s.
- **Cost:** If most servers have fallen silent, the abort waits for the probes: 4 s instead of 3 s. A server that refuses connections is not probed. It needs cluster version 8.
- **A further cost, which a later tester measured:** If five cut-off servers keep links to one to three outbound-only peers, the connected quorum's round takes 49 to 92 s, against 12 to 14 s before.
- **Left:** By reading, the timeout of a split ends after 960 s, since the small side cannot tell whether the other one is able to decide. A round that was open for 1,800 s had no abort (simulated).
- **Changed tests:** Three set-ups, in `test_holder_tunnel.py`, `test_split_servers.py` and `test_outages.py`, got their abort from the vote of one such server. They now lose the tunnel's messages until that abort; their checks are unchanged.
- **Test:** `tests/simulation/test_isolated_servers.py`; five of the first test's six cases fail without the fix.
