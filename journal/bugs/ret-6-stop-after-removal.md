# ret-6: a stop within 1 s of a removal ended the network

## Found

The membership tester, a model. The remaining peers restarted at the previous height, whose quorum they no longer were.

## Cause

The fsync of a decision waited for the warm-up, because a chosen decision can be learned again. That is false once its
quorum is removed. A clean stop did not flush either.

## Fix

If a chosen decision removes acceptors, the proposer repeats its Accept as *chosen*. Each remaining acceptor fsyncs the
proposal with a row of `Table.CHOSEN`, which a later process applies by itself. The decision is announced once a quorum
of the remaining acceptors has answered. Each membership change is fsynced as it is applied, and a clean stop flushes
what is pending.

## Cost

One more broadcast and fsync for such a decision. If the remaining quorum fails just then, the decision, also a `Final`,
is announced only when it returns; the next height would need it too. The simulator's core of peers is extended
accordingly (`FaultBounds._can_announce`).

## Test

`tests/simulation/test_removals.py`: `test_remaining_peers_continue_after_a_power_loss_at_the_first_report_of_a_removal`
and `test_no_peer_applies_a_removal_that_only_the_removed_peers_have_accepted`. `tests/cli/test_removals.py`:
`test_clean_stop_flushes_the_last_decision`.

## Options and wrong guesses

- An immediate fsync alone leaves a window, and with 9 of 12 removed, the whole accepting quorum can consist of removed
  peers.
- Applying at once and reporting later needs a second registry in every status, route and handshake.
- A join needs no such phase: the quorum that chose it stays registered.
