# hang-400: with partial links, the fold of a recovered batch never ends

Open.

## Found

Seeds 2400269 and 2400310 on `c9f9c89`, and 2500076 on `cd69f93`: 3 of about 900 new seeds with up to 12 peers. A fully connected quorum runs, an abort has released
a cell, and a checkpoint has recovered votes. The `Final` waits for their sum, and is missing after 600 s. The status blames unreachable servers.

## Cause

Only 2400269 was traced, and only this far. Peer 5 has no link to peers 0 and 1. It is asked for the part (stage 8, part 9) of the fold of height 11, and sends neither a result, a
refusal nor a request for that part's input. It answers pings, so its requesters never turn to a substitute. No blob is written in the 40 s that were examined.

The round's own tally is complete, so no tally timeout ends the wait. The fold's requests carry an empty `unreachable`, unlike those of a tally.

## Possible fixes

Find out why that task does not refuse. Independently, an open round's fold needs a timeout after which another executor takes over, as `FoldDriver` has for final rounds.

## Test

None yet, since any change of the protocol changes what the seeds run.

## A related stall that is by design

In seed 2400210, a decision that removes three of ten servers was chosen while three others were stopped. It is announced only once five of the remaining seven have it, so
the round waited. The seed still fails, because `OfflineVoters` restarts the required servers only after its second `wait_for_answers`.
Doing that before it too made the seed pass. The status is misleading in that state: it says that too few peers can vouch for their disks.

Seed 2500329 on `cd69f93` waits in the same state, for four of six remaining servers, of which two are stopped. But there a fourth one runs: peer 6 stays at height 4 of 8 for
300 s, and reports that it reaches nobody. Why it does not catch up was not traced, and may be a separate bug.
