# ret-31, ret-32: after an outage, one disk had the only copy while `first_missing_round` was null

## Found

A tester, a model. Servers were down while the always-on phones kept the quorum. After their return, `first_missing_round` was null
everywhere, and replacing one disk lost a tally (ret-31) or the open round's acknowledged votes (ret-32).

## Cause

Shares follow the reachable set of the last decision. A server that returns gets none until the next one, and an idle network
makes no decision. It had nothing to fetch, so it reported null.

## Fix

`placement/margins.py` tells from the layout whether the margin needs the absent servers. If so, such a server reports the first
retained round, and requests polls; the proposer that sees it aborts the attempt, and the new layout gives it a share. A server
that is the only one with a share reports that round too, so a paused server's old status misleads nobody. After any abort, the cell's
leader reports the open round until the votes are carried over; before it is known to be active, so do the holders that have such a vote.

A holder that was only cut off keeps its role and its process, and reported null without the open round's votes. It now copies its
cell's log and its fragments 20 s after it last lacked a quorum (doing so at once disturbed the round after a heal), or once its log has had a vote without its fragment for 12 s
(`missed_votes.py`). After a cut that is too short to notice, it reports null until the leader's log reaches it.

Cost: one abort when a needed server returns, and none where the others have the margin, as in a network of servers alone. Partial
links can make the next abort exclude that server again (vote-5). So an attempt that follows an abort lasts 30 s before this one, and
twice as long after each abort of the round for the same servers.

Failed: reporting the open round until every search has had an answer from each old holder. With one holder offline and other disks
replaced, it stayed for good (seeds 158 and 3536).

## Test

`tests/simulation/test_outages.py`: `test_tally_from_an_outage_regains_its_margin_without_a_vote`,
`test_vote_from_an_outage_survives_the_disk_of_its_only_holder`, `test_holder_that_was_cut_off_fetches_the_votes_of_the_open_round` and `test_server_that_keeps_failing_causes_ever_fewer_aborts`.
Both losses repeated on 3 real servers and 9 phones, and no longer do.
