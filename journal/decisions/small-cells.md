# Cells too small for a random loss

A random loss of 30% can take every holder of a cell of up to about 6, and the status called such votes fully redundant ([known-5](../bugs/known-5-small-cell-has-a-null-status.md)).

| option | result |
| --- | --- |
| Report each such vote as missing, so that a fold replaces it | Built twice. 400 simulator seeds passed, but 35 existing tests failed. With 24 peers, cells of 4 and fast rounds, the status was not null in any of 60 samples (simulated). An operator of such a network could never replace a disk, although one disk at a time is safe. |
| **Report it, without folds** | Chosen, after it was first rejected for the same cost: the status is true, and the cost falls only on an operator who has set such a size. An idle round with a vote stays missing until it ends. |
| `cluster init` refuses a value that is too small for the roster | It breaks scripts of 0.3.0, and a roster grows. |
| Existing networks only name the shortfall in `health` | No order can change the setting, so the alert would have no remedy. |
| A floor in every placement | The simulator and the fault check need several cells among a dozen peers, to lose a whole one. |
| A floor of 10 at `cluster init`, and in the placements of upgraded networks | Built in `f5ccd248`, and undone. No fault test changed, and the null status stayed attainable. But it overrode a documented setting that the operator had chosen, so every script that needs several cells among a dozen servers got one or two. Those needed a new option, and with it the status was as wrong as before. |

The report begins with cluster version 8. A rolling upgrade from 0.3.0 waits for a null status while the rounds continue, and would otherwise never get past its first server.
The default of 96 holders is not affected.

A floor would be 10, because the number of cells is rounded: 15 servers then make two cells of 7. A random 30% takes all of 7 holders in at most 1 of 4,500 draws, and 7 is the smallest size at which the margin of 4 standard deviations leaves a holder in a fleet of any size (calculated).
