# ret-76: a cell of 12 or more servers ignored every unrepaired disk

## Found

The tester of the disks, a model, on the fix of ret-73. Two of 12 servers were killed during the repair of their new disks. The status was null,
and the loss of 5 other disks of 17 lost the tallies.

## Cause

Such a cell tolerates a twelfth of unconfirmed servers, so no new disk was announced to it, and nobody counted them.

## Fix

A new disk is announced to the first 16 servers of each of its old cells, which bounds the connections. They poll it until it has confirmed.

Cost: that of ret-73, for those servers. A twelfth of a cell may still be unconfirmed, as at a vote's admission.

## Test

`tests/simulation/test_share_confirmations.py`: `test_over_a_twelfth_of_a_large_cell_fails_during_the_repair_of_new_disks`.
