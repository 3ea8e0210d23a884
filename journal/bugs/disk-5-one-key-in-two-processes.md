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

## Snapshots and cells

A resumed snapshot of a machine's memory has the incarnation, the nonce and the boot record of its original, so names do not help. Nor did they among over
10 acceptors, where two majorities of a cell could share only the duplicated key. From four members on, [two quorums now share at least two](../decisions/quorum-size.md).
`test_machine_snapshot_is_resumed_while_the_peers_that_remember_are_down` fails for five peers without that.

A resumed leader could also [use its ballot twice](../decisions/resumed-leader.md).

Three members cannot tolerate a snapshot, and two duplicated keys are two rollbacks.

## Cost

About 11 bytes for each acceptor in each decision of a small network. An acceptor that no proposer has heard since its reboot counts as restarted for one more attempt.

## Test

`test_original_does_not_count_as_fresh_once_its_copy_has_taken_over`, and `WITH_DUPLICATE_KEY` in `spec/decision.pml`.
