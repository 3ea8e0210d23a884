# vote-101: a cell closed without acknowledged votes although their holders were running

## Found

The developers and the tester of [vote-50](vote-50-omitted-server-aborts-a-healthy-attempt.md), all models, left three cases: holders that are three hops
away, that reach only a few peers of a large fleet, or that are behind one phone at 32 kbit/s.

## Cause

The leader took the silence towards itself, and towards up to 96 of its neighbors, for a failure of the holder.

A trace of the slow case showed a livelock. The phone needs 23 s for a vote, and a searcher sees nothing while the votes of other searchers are ahead of its own. It
dropped the tunnel after 20 s, and discarded the answer that came later. The next searcher then added the same vote to the queue: 28 answers were sent in 900 s,
and the round did not finish.

## Fix

A holder counts as unreachable only if no peer of the connected fleet reaches it.

- After 1 s of unanswered pings, the leader floods a `RouteRequest` (`environment/route_discovery.py`). Each peer asks the holder, and after 0.5 s its
  neighbors in the heartbeat tree and three recent contacts. The answers give every searcher a route of up to 10 forwarders.
  A peer that has heard the holder through a tunnel answers too, so the leader learns of transfers that it cannot see.
- Once a tunnel has brought a padded pong and a message of the current height, the timeouts of the tunnel, the search and the rebuild allow for a queue of one vote
  per server at 16 kbit/s, up to 180 s.

In the slow case, 6 of 6 simulated runs now count every vote, within 362 to 479 s.

## Failed, or not chosen

A fixed 180 s stalled seed 3620132, with tiny votes, after a holder had stopped. The long timeouts for every route failed two fault tests. A peer that receives no full-sized packet answers pings, but never gets the decision or a vote.

A flood to every peer that was heard in the last 25 s enlarged that set itself. In seed 16510, the peers sent 400,000 requests in 30 s, and one missed its catch-up limit.

Waiting while the heartbeats list a holder. They list only one that reaches a candidate of its parent, in the same tree, which these holders need not.
Waiting also brings no vote, so a lasting partition would stall the round.

## Cost

- Two message types, and two fields of `TunnelFrame`.
- After a real loss of most holders of a cell, every running peer dials them, and passes the request on: at the first failed search, before
  the close, and in between at intervals that double from 20 to 600 s. The timeout for such holders is unchanged.
- If a holder or its last forwarder fails after a route was found, the cell waits up to 7 minutes. If it answers only pings, the cell waits 10 minutes without progress.

## Limits

The flood has 5 s before a cell may close, so it covers up to 9 hops on fast links, and fewer on slow ones. A holder that answers no peer in that time cannot be
told from one that has stopped.

On real peers, the slow case dropped no vote, but was not final after 800 s: the phone had sent 3.2 MB, and 26 of 28 votes were admitted. The duplicates were not traced.

## Tests

In `tests/simulation/test_tunnels.py`: `test_vote_is_carried_over_from_holders_that_are_three_hops_away`,
`test_vote_is_carried_over_from_holders_that_reach_one_peer_of_a_large_fleet`, `test_votes_are_awaited_while_they_queue_at_a_slow_forwarder`, and for the
bound on the wait, `test_round_becomes_final_if_the_holder_behind_a_tunnel_stops`.
