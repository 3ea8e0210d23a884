# One tolerated loss

## Problem

Four places computed what "30% of the peers" takes, each over another set of servers:

| place | its set | what it missed |
| --- | --- | --- |
| The number of slices | The holders, with a floor of a quarter | Thin servers, which raise the limit of three quarters ([mass-1](../bugs/mass-1-fastest-servers-hold-everything.md)); the twelfth that a vote may lack |
| The status of votes | The holders, limited to "what a new round survives" | That limit made every new layout count as sufficient. |
| The return of servers | One cell only | [mass-2](../bugs/mass-2-returned-servers-hold-no-votes.md), [mass-5](../bugs/mass-5-second-dropout-aborts.md) |
| The keepers | The servers of the last 10 minutes | [core-1](../bugs/core-1-returned-servers-keep-no-share.md), [core-6](../bugs/core-6-idle-network-keeps-votes.md), [hang-713](../bugs/hang-713-idle-network-stores-no-tally.md) |

The simulator's check had the same limits as the status, so it agreed with it.

## Design

`placement/tolerated_loss.py` answers one question: how many fragments does the loss leave on these holders? An only cell can lose any servers. Otherwise it takes the worst of the fastest peers, each cohort, and a random loss.
It counts the actual holders of each cell, and uses a margin only where the loss has a choice: equal rates, or a cohort of over 30%.

- **Placement version 3** keeps the earlier plan and slice count wherever they survive. Otherwise it takes fewer slices, down to an eighth of the holders; then larger cells, up to 240; then thin holders.
- **A leader** derives from it how many holders a vote needs. In a layout that cannot survive, every vote is reported and folded. That keeps the status true in cluster version 7, whose layouts cannot change.
- **A returned server** reports a missing round and asks for a checkpoint if the holders or the keepers do not survive the loss among all registered servers. If they do, every peer counts the absent servers as running.

## Options

| option | verdict |
| --- | --- |
| Only report and fold, without a new placement | A true status, but the promise for unsummed votes stays broken, and each long round takes a checkpoint. It is what version 7 gets. |
| Only fewer slices | 400 equally fast servers among 1,000 peers need 5 slices of 100, and cells of 72 have no solution. Two cells of 200 need 23. |
| Thin holders before larger cells | Built first. A fleet of 60 with cells of 12 then had no spare server, and one failure caused a rebalance. |
| A loss that takes only servers, also with several cells | Not promised, and `live_fleet` would go from 26 slices to about 17. |
| Limit the loss by the registered servers also while some are down | Three servers with one stopped would report a missing round for ever. The manual limits it by the reachable ones, and a returned server knows that it runs. That verdict was wrong, and is [reversed](absent-servers.md). |
| A checkpoint for every returned server | One in each round with dropouts. |
| A checkpoint for every long-absent server of a group of up to 32 | Built first. It interrupted a network whose 7 whole copies were enough. |
| 5 standard deviations for a random loss too | The reference fleet would go from 50 slices to 49. It has 4, which changes only cells of a few dozen holders or fewer. |
| Let the status rely on all holders where a leader names every lacking one | Dropped: the logs of 0.3.0 do not name them. Such a layout's final rounds are missing until their fold. |

## Cost

Holders for each slice, which is a vote's upload over its size (calculated; 1,000 peers unless noted):

| fleet | version 7 | version 8 |
| --- | --- | --- |
| `mobile` links, also with 40,000 peers or with five cohorts | 2.0 | the same layout |
| 60% or 80% outbound-only, as in `live_fleet` | 4.2 | the same layout |
| two cohorts of 50% | 2.0 | 2.4 |
| 90% outbound-only: one cell | 4.3 on 81 holders | 7.7 on 100 |
| 98% outbound-only | 4.0 on 16 | 5.0 on 20 |
| 400 servers, among them all fast peers | 4.2 | 7.7 |
| 400 equally fast servers | 4.2 in 4 cells | 8.7 in 2 |
| the 44 peers of mass-1 | 4.0 | 8.0 |

`simulate-fleet --workload live_fleet --cpu-scale 0 --vote-pool 32`, with its 8% dropouts, from round 3 on (simulated; one seed):

| fleet | build | layout | mean upload | labels, median p99 | checkpoints | rebalances after the bootstrap |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 peers, 4 rounds | before | 3 × 103 holders, 24 slices | 1.57 V | 1.91 s | 0 | 2 |
| | after | the same | 1.58 V | 1.78 s | 0 | 2 |
| 300 peers, 80% outbound-only, 6 rounds | before | 49 holders, 11 slices | 1.29 V | 1.22 s | 0 | 1 |
| | after | 58 holders, 9 slices | 1.47 V | 1.62 s | 0 | 2 |

The second fleet's earlier layout did not survive the loss. Its thin servers are now holders, so none is left to replace an absent one.

A holder that misses a vote and returns during the height now asks for a renewal if the vote is on under 11/12 of its own holders. Before, that needed fewer, although the status assumed 11/12.

## Wrong guesses

- The oracle first chose the holders without a fragment after it had seen the random draw. No margin survives that, and no fault does it.
- The first measurement showed no cost at all: `simulate-fleet` ran cluster version 7.
- Three directed tests passed without their fix. In two, the outage was not long by the proposers' clocks; in one, a retransmission delivered the missing fragment.
- The limit of three quarters made the loss of the last answering server 0. Ten existing tests showed it.

## Limits

A cell of three whole copies can still lose all of them to a random 30%. Only `--holders-per-cell`, or three servers, make one.
