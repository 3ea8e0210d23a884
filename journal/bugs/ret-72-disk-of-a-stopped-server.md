# ret-72: the status permitted the replacement of every disk, if the servers stayed down

## Found

The developer of ret-52, a model, named the gap. On 3 real servers and 9 phones, each server was stopped and wiped once the running peers
reported null, and none was started again. The last one still reported null.

## Cause

A server's share counted for as long as the chain assigned it, also while the server was unreachable.

## Fix

No peer can tell a stopped server with its disk from one without. So a round is missing while the reachable servers alone lack its
margin (`silent_servers.py`), by the rules that assign the fragments. A server notices a failed connection at once. The root of the heartbeats notices any silent server, of any
cell, within a minute; above 1,024 servers, it checks only the cells that it may store. Both ping those servers after a change, and while a client reads the status, so that no old suspicion stays.

Where servers are scarce, the margin is three quarters of them. Only the reachable ones count for that, as after a decision that
omits the others. So 2 running servers of 3 report null, and survive one more loss.

Cost: while a server that the margin needs is down, the status is set until it returns, is removed, or a round finishes 10 minutes later.
Repair adds no spare fragment, so a repaired round of a small cell needs each of its servers. After a cut has healed in an idle network, the first status can still be set.

## Failed attempts

- Requiring only one more disk kept disk replacements possible during an outage. But with 3 of 10 servers wiped and down, the status was null, and
  the loss of 3 more lost the tally. The running peers see the same in both cases.
- Pinging the silent servers for as long as a round needs them ended the silence of an idle network (`test_idle_peers_only_compare_heights`).

## Test

`tests/simulation/test_silent_servers.py`. On 10 real servers, 3 of them wiped and down, the status was null before the fix; it now stays set until they have returned.
