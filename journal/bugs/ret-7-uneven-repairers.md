# ret-7: after a clean replacement of the servers, a loss of 30% took tallies

## Found

The membership and storage testers, models. Ten servers were replaced with no fault, three of the new ones were killed, and
several tallies answered 503. Repair after a removal or a long absence had the same effect.

## Cause

Each fragment of a holder that was gone went to the least loaded of 3 neighbors on a hash ring. Some servers got two or three
fragments of a vote, and others none. Nothing compared the result with the loss that a round must survive. ret-8, ret-9 and
ret-10 have the same root: no function said where a round's fragments belong today.

## Fix

`assign_stored_fragments` is that function, and depends only on the chain. A holder keeps its fragment while it is present.
Each other index goes to the first peer of its ring with the fewest fragments of the cell; up to 1,020 servers the whole ring
counts, and above that 8 peers. Further parity, with indices up to 254, follows until the fragments that remain without the most
loaded peers still rebuild a vote. The number of those peers is 30% of today's always-on peers, divided among the cells.

Each decision that changes the servers queues every retained round. `first_missing_round` names a round until the peer has
computed its share, and has it on its fsynced disk.

## Cost

More rounds are repaired, since the margin is now a condition. After a change of the servers, each one computes the layout of
every retained round again. Repairers can read the votes of their cells, as before, and there are more of them.

## Test

`tests/protocol/test_repairers.py` checks the function for 126 combinations of sizes. `tests/simulation/test_margins.py` counts
fragments on the simulated disks with `simulation/margins.py`, as the seeds now do once every peer reports null.

## Options and wrong guesses

- A fold over the decisions, which moves only vacated fragments, was not built: a peer would need every cell's history to find its own share.
- Copies of existing indices need no new parity, but the margin would then depend on which peers are lost.
- The first version covered only a cell's mean share of the loss. After the outage of one of three sites, the loss falls on the
  other two, and takes 45% of a cell. A cell that needs repairers now also covers a random loss among the reachable peers. With
  4 standard deviations, 1 of 1,000 draws still failed at 240 peers; with 5, none did.
- The same margin for cells below the default size was built and dropped. Without any fault, it gave each vote to peers outside
  its cell, which `docs/security.md` rules out. Such cells survive their share of the loss, and at least one disk.
