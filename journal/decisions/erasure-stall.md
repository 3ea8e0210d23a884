# The search for a stall of the erasure

Two scripts on loaded machines waited 180 s in vain for `last_erased_round` to reach 1 on every server. One had a mass pause. The other had four new servers and no fault. No logs were kept. **Neither run is explained for certain.**

## What was run

| runs | result |
| --- | --- |
| 60 new networks of 4 real servers, with late starts or pauses of 0.25 s | erased after 34 to 38 s |
| 87 more, with pauses of up to 11 s that went on into the fold | no stall |
| 53 more of six rounds each, with slow commits and shorter checkpoint delays | no stall |
| 36 more, at a load of about one process for each core, some of them with a pause of 5 to 25 s of three or all servers | erased within 39 s of the round or the pause |
| about 1,600 simulated networks of 3 to 7 servers, with late starts, pauses, slow disks and slow processors | all erased; the slowest after 198 s |
| the simulator's scenarios of up to 8 peers among about 1,500 seeds, with a check of every disk after the faults | all erased |

Nine further real networks lost servers, which all stopped cleanly within one second, when the shell that had started them ended. They say nothing about the product. But they show that the scripts' wait cannot tell a stopped server from a stall.

## Two ways to exceed 180 s

- **An elected proposer waited for its rank.** That is [fixed](../bugs/erasure-1-elected-proposer-delays-the-fold.md). It needs a pause of the first candidates and a request that causes an election. Four servers exceed 180 s only if the last one is elected, which no run showed.
- **Takeovers during the checkpoint.** In the run of 198 s, four servers had fsyncs of up to 10 s. Twice, a successor took the slow proposer's role and finished the checkpoint, without the sum that only the first one knew. Each further height folds again, and took about 50 s. This is the cost that [folds](folds.md) describes for partial links. It ends with the overload, and was left as it is: a shorter wait would let empty checkpoints starve a round.

## Wrong guesses

- The recent changes to the sum checks, the standby sums and the deletion of blobs: reading found no wait in them that four servers without a fault can enter.
- A blocked checkpoint of the WAL: the driver retries it, also on an idle peer.
- Fragments that are saved after their height's erasure: `VoteStore.save_fragments` refuses that.
- A torn read of the commit counter during a status request, which would archive the database and keep `last_erased_round` at 0: 6 million reads during 44,000 writes had none.
