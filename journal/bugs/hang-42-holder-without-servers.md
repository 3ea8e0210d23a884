# hang-42: a round stalls when its only holder reaches no other server

**Found by** the simulator's phase with partial links, in 1 of 1,854 runs.

**Symptom.** The layout has one server. Two others have returned, and reach the 7 outbound-only peers, but not that server. The quorum needs
their votes. On real processes, the round was open after 200 s, without an abort.

**Causes and fixes.** Forwarding reports through the phones proved unnecessary.

| cause | fix |
| --- | --- |
| A server without a role could rank behind the phones as a leader. It then addressed a phone, which leads only itself. | Every server precedes the phones. |
| It cannot dial the phones, so its polls may find no quorum. | The phones send it heartbeats as a backup ([hang-41](hang-41-heartbeats-of-two-roots.md)). |
| With those two fixes, each side aborted the attempts of the other: 55 aborts in 300 s. | Each outbound-only peer states in a poll whether it reaches a parent of the layout. If one does, a proposer that the layout omits waits 30 s, doubled for each attempt up to 960 s, and the longest time while no vote waits on its side. |

The real round takes 44 s and one abort. Of 240 simulated networks with random lasting cuts outside a connected quorum, 9 stalled before, and
none after.

**Cost.** While both sides have votes and no quorum of them, they still abort each other, at growing intervals. A vote that the quorum needs can
wait up to 960 s on the side that the layout omits, if the round has had many attempts. That side polls during the wait.

**Tests.** `test_servers_that_miss_the_only_holder_complete_the_quorum` and the next one in `tests/simulation/test_split_cells.py`.
