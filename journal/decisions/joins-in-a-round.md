# Joins do not count towards the opening registry's majority

## Problem

The manual promised that a rollback of all servers makes no second result final, because two confirming majorities share a phone. That holds only within one registry ([gateway-2](../bugs/gateway-2-joins-after-a-rollback.md)).

## Decision

A round needs both majorities: that of the current registry, and that of the registry with which it opened. Two chains that part after the opening share the second, whatever joins on either.
Without a join or a return the two are the same, so the rule is not evaluated. Nor is it if the opening registry has no phone, since no witness would survive.

| a peer of the opening registry that | counts |
| --- | --- |
| the round's own result expires | in full, as before |
| is removed while silent | in the total, since it may have confirmed another result. The requirement never exceeds the peers that remain. |
| is removed with `--confirm-loss`, or while reachable | not at all. So the operator can always end the wait, and vouches for those phones. |

## Options

| option | why not |
| --- | --- |
| Count only the opening registry | A round with many joins would be final with a minority of those who are registered then. |
| Limit the second majority by the quorum of the peers that remain, as the first | `RemovalPolicy` judges removals against the whole registry. After many joins it would allow the silent removal of 40% of the opening one, and 36% of it would suffice. |
| No joins until the round is final | A first round of a new fleet could never begin. |

## No fix exists for a rollback to before the opening

Let the servers return to a snapshot from before round r opened, with the registry R. In the lost run, phones J joined before r, and r became final with a majority of R and J, of which few or none need be in R.
After the rollback, let all of that majority sleep. The servers' disks and every message that they receive are now exactly those of a run in which J never existed, and the same members of R sleep.
In that run the round must become final, if enough others confirm. So any rule that makes progress there also finalizes here. The bound is therefore: the snapshot has the registry with which the round opened.
Beyond it, a phone that returns finds the other result and stops, and its evidence stops the gateways.

## Cost in the simulator

Seed 2125 on `adf54c34` stalled: its connected core was a bare quorum only with a phone that had just returned. That is the price of this rule, so the liveness phases now also give the core that majority of the opening registry.
Both phases share that rule, and with it the older one that the phones which a round expires still count.
