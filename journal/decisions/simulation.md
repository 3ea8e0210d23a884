# The simulator

All runs are simulated. Wall times are from an AMD EPYC that had other load.

## Problem

The protocol was written without being run, and its cell log, freshness proof and membership had
never been checked by machine. Real processes reach few interleavings and replay none.

## Choices

- **Observe from outside.** The checks see only what a peer sends, writes and answers. A check that
  read private state would break with each refactoring, and could share a bug with that state. The
  quorum, the cell log's meaning, the tally and the fault bounds have naive implementations of their
  own. The layout and the row formats come from the production code.
- **A ledger of everything ever fsynced.** A reply is checked against it, not against the current
  disk, which may be truncated or rolled back while the reply is on its way. Group commit can skip
  an acceptor state, so admissions and closed sets are counted by content and not by ballot.
- **Which vector was counted.** A peer with a lost disk can submit several. Trying all combinations
  against the tally digest is exponential, so the checker takes the vote ids from the cell logs,
  requires that each was submitted with effect, and sums those vectors.
- **A random subset of the faults for each seed.** With all faults on, little commits.
- **Seeded bugs replace a function's code object.** The patch is a text replacement that must match
  exactly once. The shipped code has no switch for it, and a stale patch fails loudly.
- **Directed regression tests.** A seed's run changes with any change of timing in the protocol, and
  the generator changed twice after the first failures. The seeds below name the run in which a bug
  was found; on later commits they are ordinary seeds.

## Sweeps

Eight processes each.

| state | seeds | failed | wall time |
| --- | --- | --- | --- |
| first run | 100 | 2 | 4 s |
| same code | 1,500 | 41 | 63 s |
| after bugs 1 to 3 and the corrected wipe bound | 1,500 | 5 | 66 s |
| after bugs 4 to 6 | 4,000 | 1 | 216 s |
| after bug 7 | 8,000 | 0 | 318 s |
| commit 7c1a9ff | 8,000 | 0 | 261 s |
| commit 61146dc, new seeds from 8,000 | 4,000 | 1 | 297 s |
| commit a4b662d, after bug 8, the same seeds | 4,000 | 0 | 168 s |

The sweep of commit 7c1a9ff had 71 million events, 551,224 simulated seconds and 25 seeds above 80 peers. It
used 0.26 s of CPU a seed. The rarest branches were `ABORTED_FOR_RENEWAL` (14),
`ABORTED_FOR_TALLY_TIMEOUT` (24) and `ABORTED_FOR_LOST_VOTE` (100). The 293 tests took 40 s on 2 cores.

Seeds 0 to 249 gave identical traces in six processes, each with its own `PYTHONHASHSEED` and its
own order of seeds (commit a82d145).

## Bugs found

No seed produced two decisions or a wrong tally. Each bug's test in `tests/simulation/`
was run with its fix disabled, and failed.

| | seeds | bug | fix |
| --- | --- | --- | --- |
| 1 | 461, 699, 908, 1001, 1322, 1462 | Holders send receipts to the leader that they promised. After a rival's Prepare or a lost promise, a leader with nothing to append never found out, and the round stalled for ever. | The leader sends an empty Accept to holders whose receipts are overdue. |
| 2 | 290 | After a wipe, a peer saved vector B and then acknowledged A, which was admitted before the wipe. After an abort it resubmitted B and answered `already_voted` for A. | The acknowledged vector becomes the saved one; replaced ones stay pending. |
| 3 | 266 | The proposer and substitute relays cannot dial an outbound-only peer, so it never answered as an acceptor. A network that needed it for the quorum stalled, even at bootstrap. | Such a peer keeps a connection to the server of its parent node. |
| 4 | 856 | A removal left 3 wiped peers of 4. That registry has no quorum, so they could never be welcomed. | The proposer refuses the removal until they count again. It knows only the wipes that its last poll saw. |
| 5 | 1128, 1136 | A holder that missed `CellClosed` deleted its log with the `Final`. The closed set could survive on one disk, and losing that disk made a retained tally unreadable. | `Final` names each cell's closed set, and a holder keeps a log that matches. It costs 9 bytes a cell. |
| 6 | 382, 715, 1168 | A cell was reported closed, then every peer with the closed set became unreachable. The proposer saw no obstacle and waited for the tally timeout of 300 s. | A failed fetch reports `ClosedSetLost`, which leads to an abort. |
| 7 | 983 | The reachable set of a `Final` came from the reports of cell leaders that had been cut off. The next layout had an outbound-only peer as its cell leader and too few holders. | Reports that leave less than a quorum are replaced by the peers that promised. |
| 8 | 8247 | One decision added a peer and removed all others. The new peer had fetched only the last labels, so those of round 1 were lost for good. | Replies to a ballot name the peers that lack labels. A peer that has them all is removed only if most of the remaining peers have them too. |
| 9 | 19441 | A removal was refused because a poll had missed two peers. The proposer never polled again, so the removal, and a join that it revoked, stayed pending after those peers had returned. It was the one failure in 20,000 seeds on bec100c. | The proposer polls every 9 s while a change is pending. |

## Mistakes in the simulator

- **The first wipe bound was too generous** (seeds 258, 709, 1353). It counted a wipe for the heights
  that the peer had reached. But a peer is wiped up to the height of its `Welcome`, since it cannot
  know what it lost. Three wipes at two heights left 3 of 5 wiped at one height, and the network
  stopped, correctly. The bound now counts peers until they are welcomed, and counts requested
  removals. Unlimited wipes became a variant that checks safety only.
- **That bound was still one step short** (seed 1750 on a8ac6f0). It stopped counting a wiped peer
  once the height of its `Welcome` was chosen, although the peer had not learned so. The other peer of
  two was wiped in that moment, both answered as wiped, and the network stopped, correctly. The bound
  now uses each peer's own height.
- **A trusted rollback passed 492 small seeds.** The split-history fault existed, but it overlapped
  with other faults and its cut could be shorter than a takeover. It now suspends other faults, lasts
  20 s, and has 6% of the seeds to itself. The bug was then caught 5 times in 462 small seeds.
  Random faults alone would have left the
  central rule of the design untested.
- **The first repair test was wrongly replaced.** It replaced 30% of 20 peers three times, with cells
  of 10 holders, and failed. That was blamed on the small cell, and the test moved to 40 peers in one
  cell. The cause was a bug: keepers were chosen slot by slot, so 4 peers had 6 of 10 slots, and their
  loss made the tally unreadable. A slot now goes to the least loaded of three candidates, and both
  versions of the test run.
- The repair tests first waited 60 s. A process repairs only rounds that it has seen final for
  `repair_delay` (600 s), also after a wipe, so they now use the default timing and wait 900 s. A
  device whose process never lives that long repairs nothing.

## Seeded bugs

Commit 7c1a9ff, 300 seeds of at most 8 peers for each bug. For five of the bugs, the test selects
seeds with the fault or setting that matters. CI stops at the first seed that catches the bug, and
requires that seed to pass without the patch.

| bug | seeds that caught it | checks |
| --- | --- | --- |
| `acceptor_replies_before_fsync` | 300 | `durability`, `quorum` |
| `holder_sends_receipts_before_fsync` | 253 | `durability` |
| `vote_is_acknowledged_before_fsync` | 11 | `durability` |
| `vote_is_acknowledged_before_commit` | 25 | `durability` |
| `vote_is_admitted_with_too_few_fragments` | 166 | `durability` |
| `vote_is_admitted_after_close` | 15 | `durability`, `one_closed_set` |
| `other_vector_is_acknowledged` | 142 | `one_admission`, `durability` |
| `partial_tally_is_added_twice` | 48 | `exact_tally` |
| `quorum_is_one_too_low` | 45 | `quorum` |
| `cohort_minimum_is_ignored` | 72 | `quorum` |
| `half_of_the_members_is_a_majority` | 139 | `durability` |
| `rolled_back_disk_is_trusted` | 44 | `one_decision`, `closed_set`, `one_closed_set`, `one_admission` |
| `wiped_member_is_counted` | 18 | `closed_set`, `one_admission`, `one_closed_set` |
| `empty_disk_is_taken_for_a_new_one` | 51 | `standing` |
| `process_is_fresh_one_height_early` | 171 | `standing` |
| `process_is_welcomed_without_a_poll` | 65 | `catch_up` |
| `leader_ignores_accepted_logs` | 12 | `one_admission`, `closed_set`, `one_closed_set` |
| `proposer_replaces_an_accepted_decision` | 23 | `catch_up`, `one_decision` |
| `acceptor_breaks_its_promise` | 8 | `closed_set`, `one_closed_set`, `durability` |
| `requests_are_never_repeated` | 69 | `liveness` |

## A removal that held up a join

Seeds 11187 and 17442 on 2c766c7 left a joining peer waiting in a healthy network. The operator had
removed it too, in a batch that was refused because it would have left no quorum, and a pending removal
blocks a join. The removal of an unregistered index now takes effect even if its batch is refused. Both
seeds pass on that commit with this change alone.

## Seven seeds before the final runs

| seeds | cause | fix |
| --- | --- | --- |
| 12003 and 12938 on ee7dcf7, 16835 on 520f3e9 | A lost vote was reported once for each search, every 8 s, and a report counts for 6 s. The abort lapsed just before it was due. | The report repeats every 2 s while the loss lasts. A longer validity was simpler, but one stale report would then abort an attempt after a heal. |
| 12562 on ee7dcf7 | Two peers lost old labels for good: one was wiped, and the other rolled back to before its own backfill. The docs advised replacing disks as soon as a peer is `ready`, which can do the same. | The status has `first_missing_round`, and the docs say to wait for it. The simulator's bound now counts the labels that a rollback erases. |
| 13961 on ee7dcf7 | The checker found a tally recoverable, and a pending removal then took its holders during the read. | If the bounds no longer hold after a timeout, the recovery phase starts again. |
| 16510 on 1baddb9 | Two proposers built equal `Abort`s whose `uplinks` were in another order. Acceptors kept the first as verified, because the two compare equal, and then found no proposal with the chosen hash. The decision was chosen again and again, and never applied. | The cache compares bytes. |
| 21584 on 62b9cc1, the only failure of seeds 20,000 to 39,999 | Two outbound-only voters of a cell without holders suspected each other, so the reports showed one peer less than the quorum that existed. The rule against recomputing in a minority then held the tally until its timeout of 300 s. | After 40 s the proposer polls, and a quorum of answers overrides the reports. |

## A slow link to a peer with several relay nodes

Seed 72794 was the only failure of seeds 70,000 to 77,999 on 248ddae. One peer served three relay nodes.
The chunks of each waited behind those of the others, so its timer expired and they were sent again: over
28 chunks on that link in place of 12. Two Accepts of over 60 s each then missed the deadline. A new chunk
to or from a peer now restarts the timers of all its nodes. Seeds 90,000 to 97,999 pass on 6105408.

## Two delays in 40,000 new seeds

Both are of seeds 1,000,000 to 1,039,999 on 9cb7c2d, and neither gave a wrong result.

- **1010810.** Reports of a lost vote went to a dead proposer until the tally's timeout. The reporter
  selected the proposer once in 2 s, a watch lasts 2 s, and so the watch never led to a suspicion. It now
  selects on every tick. The first guess was a proposer that is alive but blocked; routing the reports
  through the cell leaders made the seed pass too, but left the cause, and was dropped.
- **1032852.** With a bare quorum and 2 s a chunk, an Accept took 50 s. A rival preempted it at the end,
  adopted the proposal, and sent all chunks again. An Accept now carries its entry's hash. A node that
  has accepted that entry needs no chunks, and sends its children none until a reply shows that they
  lack some, which costs such a child 1 s. Sending the chunks once for each peer, not for each node,
  would halve this seed's transfers, and was not built.

## A removed parent that still answers

Seed 1040038 was the only failure of seeds 1,040,000 to 1,079,999 on 9d43520. An outbound-only peer
restarted at an old height. Its cell leader and its relay parent there were one peer, which had been
removed meanwhile, and so could never catch up. It answered every ping, so the gossip never went to
another peer, and both stayed behind for ever. A peer that waits for a whole gossip interval now pings a
random peer. In the runtime, a peer that is shown its removal also stops answering.
