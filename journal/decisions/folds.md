# Adding the batches of a round, and storing the sum

## The problem

A round with checkpoints has its votes at several heights, each with its own layout, and perhaps
part of them only in a stored sum. Its `Final` needs their total. A read counted the whole round
again, which blocked all servers for minutes at 24,000 votes.

## The design

**The SUM stage.** A height whose ledger lists voters has 128 SUM tasks between MERGE and LABEL. A
height with an empty ledger has the old graph, so a round of one batch keeps its critical path, and
old records keep their `tally_part_starts`. The bounds of the 128 parts depend on no layout, so a
part's running sum belongs to the attempt and outlives a height (`ledger_sums.py`). Its first
executor adds each batch right after the decision that lists it. A substitute starts from the stored
sum, and demands one batch at a time, so a holder has few batches in memory at once.

**A batch is named by its checksum.** An abort can release some of its cells, and one height can
have several recovered batches. `TallyPlan` says which tasks exist and who runs them. Requesters and
the authorization both use it, so votes that the ledger does not list have no tasks.

**A fold is a second tree on the same graph.** STORE runs on the peer that has a part's complete
tally, and MANIFEST gathers the blob hashes and the digests. The root compares those with
`Final.tally_digest` before anything is recorded. The peers keep their tallies across the decision,
so a fold counts and merges nothing again, and no complete tally travels except as blobs.

**The proposer drives.** At first it began 1 s after a decision, with the newest rounds, two at a time
([now](background-work.md#the-oldest-round-first) the oldest goes first). The
next decision records what is stored. If none comes within 30 s, a checkpoint does. Each later
candidate checks on the fold 60 s after the one before it, or [at once](../bugs/erasure-1-elected-proposer-delays-the-fold.md) if it is elected.

## Options that were not taken

| option | why not |
| --- | --- |
| One graph over all batches, built for each `Final` | It counts nothing before the close, and its stages change with every checkpoint. |
| A coordinator that asks each executor to store its part | Its fan-in grows with the parts, and it needs its own failover. The task graph has both. |
| Fixed fold parts for every round | The stored parts could not be checked against the digest of a `Final` without a SUM stage. The tally would also travel once more. |
| STORE fetches its input from any executor, as LABEL does | Then any server could request a complete tally without the operator's permission. |
| A checkpoint right after each fold | Rounds that follow each other within seconds would each wait for a second decision. |

## What it costs

- Until a final round's sum is recorded, a peer that can be chosen to merge gets the counts of single
  cells without a permission, as it did while the round was open. A fold after a restart needs that.
- A checkpoint closes the cells like a `Final`, so the holders start a tally that the decision then
  cancels. Their counts are kept for the batch; the merges and labels are wasted.
- A fold's result holds for one height, since a decision can change the keepers. Its STORE tasks keep
  their blobs, and confirm them again.

## Open problems

- With 1,000 peers of which 60% are behind NAT, a round has only 24 parts. In the simulator the mean
  peer then sent 35 to 40 KB of blobs a round, about twice the coded tally, and the worst STORE
  executor up to 35 V. That was later [traced and removed](keeper-group.md).
- A tally stays in memory for 80 s after its `Final`, and for at most three heights. A fold that is
  delayed for longer, or whose executor is lost, counts again. With holders absent, that rebuilds
  votes: an earlier build sent 160 KB a peer in one such simulated round.
- A substitute SUM executor needs every batch that is not in the stored sum. With one slice, their
  holder counts each again, so only folds of the open round bound the delay that a lost server causes.
  Those wait until the batches have half of the votes, and a change of the reachable servers moves
  every range. With 607,000 votes and three of nine servers left out, the decision took about 70 s.
  [Standby sums](standby-sums.md) later removed that for one lost server.
- Under partial links, a rival proposer can finish several checkpoints without the sums that the
  first one has stored. From the third on, each waits the whole checkpoint delay again.
