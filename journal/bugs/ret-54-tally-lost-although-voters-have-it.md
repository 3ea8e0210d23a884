# ret-54: a tally was lost although every voter had its vote

## Found

Three testers, all models: the reader of the manual, and those of server replacement and of progress. After most or all
servers had lost their disks, a retained tally answered 410 `lost`, while every voter was connected and had its vote.

## Cause

1. Only servers were asked for the closed set, and no vote is requested without its id.
2. Even with the set, an outbound-only voter was asked only after every holder had refused. A holder that all others had
   answered never refused.
3. Nothing searched again when a phone returned.

## Fix

- After a failed search for the closed set of a retained round, a peer asks the participants for their own vote ids
  (`vote_id_collector.py`). It accepts the set only with the decision's checksum. The ids stay in memory until then, so
  sleeping phones need not run together.
- A failed rebuild asks the outbound-only voter for its slices, and checks them against the vote id. It stores all of
  them, for the holders that have no connection to that voter. Such a holder refuses, so the requester asks the next.
- The first version stopped there, and failed after a new placement: the voters were connected to other servers than
  their old holders. Now three of those holders ask the voter, through its current leaders, to connect
  (`voter_connections.py`). The leaders do not see the vote.
- A server keeps searching for what is lost, one value at a time (`loss_probe.py`). The status changes only when a closed
  set, or the last missing fragment, is found.

A loss is still proven by the servers alone: a sleeping phone blocks nothing.

## Cost

- `ClosedSetRequest`, `ClosedSetReply` and `FragmentsReply` each have one more field.
- A proof of loss waits up to 4 s for the ids of connected voters. A round can be listed as lost until its voters have connected.
- While a tally of outbound-only voters is lost, each server that misses it makes one search about every 2 to 10 s.
- A server that fetches a vote from its voter stores all of it until the round expires. A reply with over 8 MiB of
  fragments is cut to those that a rebuild needs.

## Test

`tests/simulation/test_votes_from_voters.py`. The testers' four scripts pass on real processes.
`test_lost_rounds_are_reported_and_are_not_missing` relied on the bug, and now damages the voters' own votes too.
