# hang-400: with partial links, the fold of a recovered batch never ends

It is fixed.

## Found

Seeds 2400269 and 2400310 on `c9f9c89`, and 2500076 on `cd69f93`: 3 of about 900 new seeds with up to 12 peers. A fully connected quorum runs, an abort has released
a cell, and a checkpoint has recovered votes. The `Final` waits for their sum, and is missing after 600 s. The status blames unreachable servers.

## First trace

Only 2400269 was traced, and only this far. Peer 5 has no link to peers 0 and 1. It is asked for the part (stage 8, part 9) of the fold of height 11, and sends neither a result, a
refusal nor a request for that part's input. It answers pings, so its requesters never turn to a substitute. No blob is written in the 40 s that were examined.

The round's own tally is complete, so no tally timeout ends the wait. The fold's requests carry an empty `unreachable`, unlike those of a tally.

## Cause

The task was not stuck: it was writing its blob. A dump of every unfinished job and write at the stall showed the same state in the failing seeds. In 2400269, a writer had receipts from 4 of 8
servers, suspected 2, and had never asked the other 2. A sum needs a majority of all servers, but the writer asked only keepers, which are the servers that the chain lists as recently
reachable. The others had returned, and no decision would list them before the `Final` that was waiting for this sum. The guess that a task failed to refuse was wrong.

## Fix

While the ledger has a recovered batch, every remaining server is a keeper. Letting only the writer use other servers as substitutes was rejected: the check of restarted keepers,
which guards the recording of a sum, would not have covered them.

That first fix left two cases:

- **A leaving server.** The keepers then stayed the reachable servers, since the handover counts on them. The two uses are now separate: new blobs go to `get_writing_keepers`, which the check of restarted
  keepers follows too, and repair and the handover keep `get_current_keepers`. A recovery therefore also no longer moves the shares of earlier rounds.
- **A proposer without links to a majority of the servers**, as in 2400310. An executor with such links refuses its task, but only the proposer has the manifest. It now asks the keepers that it reaches to write the manifest too.

## Test

Seed 78 of `test_seed_meets_the_round_timeouts_if_no_peer_sleeps` failed without the first fix. In `tests/simulation/test_blob_transfer.py`,
`test_returned_servers_store_recovered_votes_while_a_server_is_leaving` and `test_manifest_reaches_a_majority_through_another_keeper` cover the two other cases.

## A related stall that is by design

In seed 2400210, a decision that removes three of ten servers was chosen while three others were stopped. It is announced only once five of the remaining seven have it, so
the round waited. The seed failed because `OfflineVoters` restarted the required servers only after its second `wait_for_answers`; it now does that before it too.
The status said that too few peers could vouch for their disks. It now names the remaining servers to start (`tests/simulation/test_chosen_removal.py`).

Seed 2500329 on `cd69f93` waits in the same state, for four of six remaining servers, of which two are stopped. But there a fourth one runs: peer 6 stays at height 4 of 8 for
300 s, and reports that it reaches nobody. A later trace on that commit ruled out a separate bug: decision 7 had removed peer 6 while it was stopped, so the others refuse its connections, and it was no fourth server. Both seeds run differently since later changes.

## A connected quorum with few servers

In `test_voters_leave_a_server_that_receives_only_small_packets_and_has_no_quorum`, the quorum has 2 of the 6 servers. If an abort comes after a vote is admitted, that vote is recovered, and the `Final` waits
for a sum that needs 4 servers. The test passed by luck: one more heartbeat at each start made its seed and 1 of 5 others stall.

**Fix.** It needed no new rule for acceptors, only two choices of the proposer:

- While its poll reaches no majority of the servers, it recovers no vote of a voter that answers, until the cells have closed without it. That voter sends the vote again anyway.
- If the majority is lost after a recovery, and all voters of the recovered batches answer, an abort releases those batches after 30 s. It does so once in a round, since a voter that has lost its disk would cause a loop.

Leaving out the recovery of running voters in every case would save a checkpoint and a fold after most aborts. It was not tried: such a vote has fewer copies until it is admitted again.
The wait remains for a recovered vote whose voter is offline; that is the documented limit.

**Tests.** That test now runs three seeds, and 24 of 24 pass. `test_recovered_vote_of_a_running_voter_needs_no_majority_of_the_servers` in `tests/simulation/test_unstored_votes.py` covers the abort.
