# hang-9: a server that is catching up blocks aborts and joins

**Found by** the tester of leads, a model.

**Symptom.** While one of ten servers fetched a long history at 96 kbit/s, an abort took 167 s instead of 4.

**Cause.** As in [hang-2](hang-2-lagging-proposer.md). An abort needs a poll in which each acceptor has answered or is suspected.
That server answered pings, but no poll.

**Fix.** That of hang-2. Reading found a second such state: a peer at the current height whose disk has lost the last labels
has no attempt. Its pongs now say so (`Pong.lacks_labels`). Two peers in that state do not suspect each other, since each may have
rounds that the other needs.

**Cost.** None beyond that of hang-2.

**Tests.** `test_server_that_is_behind_blocks_no_join` and `test_server_without_the_last_labels_blocks_no_join` in
`tests/simulation/test_lagging_peers.py`.
