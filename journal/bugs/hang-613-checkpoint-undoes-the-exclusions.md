# hang-613: a recovery checkpoint brought back every partly connected server

- **Found by:** the simulator, seed 16510 on `b1cd4dc7`: 128 peers in 12 cells, of which 51 had partial links. One round had 9 aborts in 600 s, and did not end.
- **Cause:** Each abort excludes the servers that blocked leaders miss, down to a bare quorum. The checkpoint that recovers its votes was to keep that layout. But if a single one of its peers was
  reported as unreachable, the rest were no quorum, and it listed all responders again: about 100 instead of 77. So the layouts never converged.
- **Fix:** It adds only as many responders as the quorum needs, and the absent ones last. The seed's round then ends after 3 aborts.
- **Not changed:** An abort still believes a leader that is itself partly connected, and so excludes some fully connected peers. Convergence with a bare quorum remains a random search.
- **Test:** `test_checkpoint_that_keeps_a_bare_quorum_replaces_only_its_lost_peer` checks the selection; the whole order of events ran only as that seed.
- **Seen again:** In seed 9700153 on the code of shortly before `38281d7f`, four of ten servers each reached only one half of the others. The aborts alternated between layouts of the two halves, and the round ended in its tenth attempt, after 359 s.
  Of about 300 directed runs with such links, the worst had four aborts. It is `test_layout_excludes_the_partly_linked_servers_within_two_aborts` in `tests/simulation/test_connected_quorum.py`.
  A fix needs every server's view of its links, to choose a connected quorum; a poll collects none.
- **Tried:** Keeping the absent servers absent from the first abort on, instead of the third. In 12 directed runs with permuted roles, the test's case fell from 3 aborts to 1, and the other 11 were unchanged (simulated).
  It was not kept. It would pass that test without finding a connected quorum, and after any abort it would leave out the returned servers, whose disks the next attempt needs for its redundancy.
- **Seen again:** Seed 1011 on `c75eb175` has nine aborts and checkpoints in a phase whose limit is eight. A renewal lists partly linked servers again, and the next attempt is aborted. It passes without the [backoff of renewals](hang-801-renewals-under-partial-links.md), which shifts one checkpoint by 6 s.
- **Fixed for up to 128 acceptors:** While a blocked leader misses a server that the polls reach, the polls ask for a survey. Each acceptor then pings every server each 4 s, and reports those that it misses.
  The abort removes the peer with the most missing links until none is left. If that leaves no quorum, the older rules apply. The test's round now has one abort instead of three.

  | directed runs with a bare connected quorum (simulated) | most aborts in a round | rounds with 2 or more | longest round |
  | --- | ---: | ---: | ---: |
  | 100 runs of 10 to 20 servers, before | 2 | 4 | 154 s |
  | the same, with the survey | 2 | 1 | 129 s |
  | 40 runs of 20 or 30 servers in cells of 2 or 3 holders, before | 5 | 11 | 184 s |
  | the same, with the survey | 3 | 5 | 158 s |

- **Failed first:** Choosing only among the poll's responders changed nothing: 3 of the 100 rounds had two aborts, and the test still had three. The reports showed why. The proposer was itself partly linked, and its responders held no connected quorum.
  So a server that any responder reaches is a candidate too.
- **A bug of that fix:** One of 2,000 further runs had 12 aborts with the same layout. Six of 14 servers reached no outbound-only peer, and the quorum needed the vote of one. Removing that voter left the fewest missing links.
  A voter that waits for its admission is now never removed, and the layout that has just failed is never chosen. That run then has one abort. The test is `test_abort_keeps_the_voter_that_waits_for_its_admission`.
- **Checked later:** Both unit tests fail if their fix is reverted: the checkpoint then lists 9 peers instead of 6, and the abort leaves out the waiting voter.
- **Cost:** About 80 lines, and one byte in each request of phase 1. No ping is sent unless links are partial or have just healed.
- **Left:** A larger fleet still guesses, since its pings would grow with the square of its size. A sample of 32 servers for each peer would bound them, but after a loss of 30% of 1,000 peers, each poll would carry about 30 KB of reports (calculated).
  Seed 9003081 of this round, with 265 servers, missed the limit of 600 s in this way, after 12 aborts.
  The test's second case lowers the limit, and is expected to fail. A renewal can still list a partly linked server again.
  A survey among the servers alone would help only fleets with few servers, and would still need a rule for the voters that it leaves out. It was not built.
- **Open at cluster version 7:** Seed 12 has 10 aborts and checkpoints in 606 s, since a new message type shifted its faults. Five of 14 servers are partly linked, and the survey needs version 8.
  That seed and the test's case of version 7 are expected to fail. The seed's mark must go when its faults shift again.
- **Tried:** The survey at version 7 too. Its two fields are already sent there, empty, and 0.3.0 decoded 25 requests and replies with values in them. It was not kept, since a new form may be sent only from version 8.

  | with the survey at version 7 (simulated) | before | after |
  | --- | ---: | ---: |
  | aborts and checkpoints of seed 12, with the same run up to that phase | 10 | 1 |
  | aborts in the directed test | 3 | 3 |
  | aborts in 40 directed runs of 14 servers | 10 | 11 |

  In the directed test, the first abort came 1 s after the survey had begun, which takes 4 s. An abort does not wait for the survey at version 8 either.
