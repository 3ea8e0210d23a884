# ret-73: a decision ended the wait for a server with a new disk

## Found

The tester of the operator's tools, a model, on the fix of ret-52. A server with a new disk was killed during its repair, and a round
finished without it. The status became null although nothing was copied, and the loss of 2 of 7 disks lost 20 tallies.

## Cause

Only the servers that the last decision lists were awaited. The assignment counts an omitted holder's fragment for 10 more minutes.

## Fix

A server with a new disk announces that until its repair has ended, not only in its first attempt. The others store the fact on their disks, and
wait for that server's own confirmation of each round that assigns it a fragment. No decision or restart ends the wait.

Cost: two commits on the informed servers for each replaced disk. If the server stays down, the status is set until it is
removed, or a round finishes 10 minutes later.

## Test

`tests/simulation/test_share_confirmations.py`: `test_new_disk_stays_unconfirmed_after_a_decision_omits_its_server`. In the tester's script, the
status now stays set; after the server's return, the tallies survive.
