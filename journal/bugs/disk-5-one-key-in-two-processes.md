# disk-5: one key in two processes forked a network of 3

## Found

The documents admitted it, and a model tester showed it with a copied directory behind a firewall. It was thought undetectable.

## Cause

Each process proved its own freshness, so both counted as fresh. Two quorums of 2 then shared only that key.

## Fix

It need not be detected; it suffices that only one counts as fresh. Each decision names one *incarnation* of each acceptor, and at the next
height any other answers as restarted. Its quorum then needs one more member, so two quorums share a peer that remembers both. A process
draws a new incarnation unless its disk is proven current (disk-8), so copies and cold clones differ from their original.

Incarnations travel with promises and with `FreshnessRequest`s, since a poll skips a process that has only just started. Seed 1163 then stalled: one proposer
had confirmed a process, and the next, which could not reach it, named its predecessor. So a poll now leaves them with the acceptors. They are named for up to
10 acceptors. With more, any two quorums of the fleet share at least 3, and naming 40,000 would take 400 KB.

## What remains

- A resumed snapshot of a machine's memory has the incarnation, the nonce and the boot record of its original. It is the same process
  as far as it or any peer can tell. `test_machine_snapshot_is_resumed_while_the_peer_that_remembers_is_down` is expected to fail.
- Two duplicated keys are two rollbacks, which is beyond the bound of a small network.
- Among over 10 acceptors, two majorities of a cell can still share only the duplicated key. That can lose an acknowledged vote, but not
  fork the chain. It was not tried.

## Cost

About 11 bytes for each acceptor in each decision of a small network. An acceptor that no proposer has heard since its reboot counts as restarted for one more attempt.

## Test

`test_original_does_not_count_as_fresh_once_its_copy_has_taken_over`, and `WITH_DUPLICATE_KEY` in `spec/decision.pml`.
