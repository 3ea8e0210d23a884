# operator-21: the upgrade applied while a server was being rolled back

## Found

The second tester of the operator's tools, a model. A server was stopped for its rollback while the order was pending, the round
ended, and the old release exited. That also happened if the server was killed just after the last vote.

## Cause

The proposer refused the order only for peers that answered with the old release, so silence counted as consent. `--allow-unreachable`
was checked by the command alone. The poll began when the cells closed, so its answers were as old as the tally was long.

## Fix

- A `Final` leaves the order pending while an acceptor has not answered, or joins in that decision. `settings show` names it.
- `--allow-unreachable` is part of the order. The plain order is unchanged, so one that release 0.3.0 has signed is the strict kind.
- The poll begins once the proposer has the `Final`, and a later poll replaces it. So it is the last step before each proposal.

## What no fix can cover

The server sends some last message before the decision, and can be killed right after it. Nobody can tell that from a slow link,
and the old release cannot run the new version. So a stop during the one exchange in which the `Final` is accepted still counts
as one after the upgrade. The operator can tell: `cluster versions` is answered only from a poll that began after the question,
and not while a proposal is outstanding. If it shows the old version after the stop, every later poll misses that peer.

## Options that were rejected

| option | why not |
| --- | --- |
| Count an answer only if the same process accepts the `Final` | A quorum's acceptance cannot be withdrawn, and waiting for all would block the network on one crash. |
| Confirm in one round, and apply in the next | It moves the window to the second round, and costs hours with sleeping phones. |
| Refuse the order for a silent peer | Each restart at the wrong moment would need a new order. |

## Cost

While an upgrade is pending, a round takes one more poll after its tally, and a silent peer's timeout. Other rounds are unchanged.

## Test

`tests/changes/test_upgrade_orders.py::test_order_waits_for_a_peer_that_was_stopped_for_its_rollback`. The test of an upgrade with a
peer that is down now signs the option.
