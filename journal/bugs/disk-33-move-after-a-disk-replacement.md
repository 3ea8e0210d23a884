# disk-33: moving the servers in the round of a disk replacement stopped the network

## Found

A tester, a model. One of seven or more servers got a new disk, and all directories were then moved, with no decision in between.

## Cause

Moved servers count only if every server answers and none is wiped. A replaced disk counts as wiped until the next decision,
and an attempt was renewed only for many wiped peers. Its `first_missing_round` was null all the same.

## Fix

A wiped server reports the open round, and the proposer aborts the attempt for it, as for a [returned one](ret-31-returned-server-has-no-share.md).

Cost: one abort for each replaced server disk, unless the round has enough votes to close. The same server's next one in that round
waits 30 s, and each further one twice as long.

Rejected: letting a wiped server that has caught up confirm the copies, which needs no abort. Its old disk may have promised a ballot
that a restored copy has forgotten too, so that would lower the tolerance of rollbacks.

## Test

`tests/simulation/test_moves.py`: `test_servers_are_moved_after_a_disk_replacement` and
`test_server_that_keeps_losing_its_disk_causes_ever_fewer_aborts`. The stall repeated on seven real servers, and no longer does.
