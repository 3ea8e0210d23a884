# Cells too small for a random loss

A random loss of 30% can take every holder of a cell of up to about 6, and the status called such votes fully redundant ([known-5](../bugs/known-5-small-cell-has-a-null-status.md)).

| option | result |
| --- | --- |
| Report each such vote as missing, so that a fold replaces it | Built twice. 400 simulator seeds passed, but 35 existing tests failed. With 24 peers, cells of 4 and fast rounds, the status was not null in any of 60 samples (simulated). An operator of such a network could never replace a disk, although one disk at a time is safe. |
| Report it, without folds | The same, and an idle round with a vote would stay missing for ever. |
| `cluster init` refuses a value that is too small for the roster | It breaks scripts of 0.3.0, and a roster grows. |
| Existing networks only name the shortfall in `health` | No order can change the setting, so the alert would have no remedy. |
| A floor in every placement | The simulator and the fault check need several cells among a dozen peers, to lose a whole one. |
| **A floor at `cluster init`, and in the placements of upgraded networks** | Chosen. The case ends for every operator, the null status stays attainable, and no fault test changes. |

The floor is 10, because the number of cells is rounded: 15 servers then make two cells of 7. A random 30% takes all of 7 holders in at most 1 of 4,500 draws, and 7 is the smallest size at which the margin of 4 standard deviations leaves a holder in a fleet of any size (calculated).

No new field marks the choice. A genesis of cluster version 8 has a lower value only through `--allow-small-cells`, and an earlier genesis never had that choice. So the floor applies to the placements of version 3 on an earlier genesis, and every peer derives the same layout from the chain.
