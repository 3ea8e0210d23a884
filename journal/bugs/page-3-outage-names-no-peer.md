# page-3: an outage named no missing peer

## Found

The pages tester, a model, in a browser. Half of the peers stopped before the first vote, or the watched peer
restarted during the outage.

## Cause

Only the cell leaders knew who was unreachable, and only after a vote. Heartbeats carried a count. A peer that is not
ready serves no attendance.

## Fix

A heartbeat lists the reachable acceptors by their positions in its subtree, so the proposer can name the others while
the round is idle. While no quorum is reachable, the replies bring the first 32 back down, and `progress.unreachable`
shows them on a peer that is not ready too.

## Options that were rejected

A poll for each attendance request would cost a broadcast for as long as a page is open. Serving the attendance on a
peer that is not ready would undo api-30. `status.md` rejected sets in heartbeats for their size, but assumed a bitmap
of the whole fleet in each.

## Cost

A leaf's heartbeat grows by 2 bytes. Calculated for 40,000 peers: the root receives at most 5 KB every 10 s.

## Test

`tests/operations/test_stall_reports.py`: `test_outage_before_the_first_vote_names_the_missing_peers`.
