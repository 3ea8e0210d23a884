# ret-72: the status permitted the replacement of every disk, if the servers stayed down

## Found

The developer of ret-52, a model, named the gap. On 3 real servers and 9 phones, each server was stopped and wiped once the running peers
reported null, and none was started again. The last one still reported null.

## Cause

A server's share counted for as long as the chain assigned it, also while the server was unreachable.

## Fix

No peer can tell a stopped server with its disk from one without. So a round is missing while the reachable servers alone cannot lose one
more disk (`silent_servers.py`). A server notices a failed connection at once. The root of the heartbeats notices any silent server, of any
cell, within a minute; above 1,024 servers, it checks only the cells that it may store. Both ping those servers, so that no old suspicion stays.

Cost: with two servers, or too few in a cell, the status is set while one is down, until it returns, is removed, or its share is recreated.

Failed: requiring the full 30% from the reachable servers alone. An ordinary outage then blocked every disk replacement until a round
finished 10 minutes later (seed 1022, and `test_brief_absence_moves_no_fragment_of_an_earlier_round`). The running peers see the same in both
cases, so they cannot permit one and not the other.

Open: a disk that is lost while its server is down uses up a part of the 30% although the status is null. That test is expected to fail.

## Test

`tests/simulation/test_silent_servers.py`. On the real servers, the third now reports round 1 within a second, and the tally survives.
