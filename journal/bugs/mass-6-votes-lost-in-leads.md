# mass-6: three losses of acknowledged votes that had not been traced

- **Found by:** the testers of mass dropouts and of the core, models, in random runs. Each had a recorded abort. Their disks were not kept, so the causes below are from the placement of those fleets.

| observation | cause | fix | test |
| --- | --- | --- | --- |
| One cell of 12 servers; one was down at an admission and returned; nine disks were lost. One vote was lost in 1 of 11 runs. | The vote had 3 slices and 11 fragments, and the required count was limited to 11. Reproduced in the simulator. | The placement covers the missing twelfth. In version 7, the holder reports the round. | `test_vote_without_a_twelfth_of_its_fragments_survives_the_loss` |
| 9 of 21 servers were cut off, in cells of 7. Six votes were lost. | Probable: the margin covered only ties among the fastest peers. Without ties, such a cell had 3 slices, and a random 30% took 5 of its holders in about 1% of the draws. | A margin for a random loss. Version 7 reports and folds such votes. | `test_random_loss_takes_a_vote_of_small_cells_only_with_all_of_its_holders` |
| Seven votes in the core's random runs, each while holders were down or wiped | Not traced. Those runs exceeded the tolerated loss, and may have met either cause. | | |

- **Cost:** See [the decision](../decisions/tolerated-loss.md#cost).
