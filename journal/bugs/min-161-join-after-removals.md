# min-161: after removals and one join, exactly half of the peers finalized

## Found

A developer, a model, by reading the counts around [min-160](min-160-minority-removes-recent-joins.md), and then on real processes. 7 of 15 peers were
cut off, removed 3 phones of the other side, and enrolled one. Those 8 of 16 finalized a round.

## Cause

The required confirmations were limited to the quorum of votes, which `RemovalPolicy` keeps a majority of the registered and the silently removed peers.
But it checks only removals. The quorum is rounded up, so one join can leave it unchanged, and three can raise it by one. It is then exactly half;
no number of joins makes it less.

## Fix

If a peer has joined with or after such a removal, and the quorum is exactly half, the round needs one more confirmation.

Rejected without an attempt: a margin in `RemovalPolicy`, which would refuse the removal of one phone among 5 peers although no peer joins; and
dropping the limit, after which `--confirm-loss` would not always end the wait.

## Test

`tests/simulation/test_confirmations.py`: `test_join_after_removals_does_not_let_half_of_the_peers_finalize`.

## Cost

In that case, up to two rounds need one confirmation more than votes.
