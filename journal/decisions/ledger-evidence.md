# Independent evidence for the ledger

## Problem

The ledger deletes votes once a sum replaces them, so a mistake in it loses data for good. Tests that use the protocol's own ledger function would repeat its mistakes.

## The simulator's checker

`simulation/ledger_checker.py` keeps each round as lists of (voter, vote id), which it takes from the fsynced cell logs. It reads only the fields of decisions. The protocol keeps sets of
voters and checksums instead, so the two have no logic in common. `deletion_checker.py` sees every write: it recounts each recorded sum from the submitted vectors, and refuses a deletion of anything listed.
It shares the decoders of the stored formats, and the layout.

- We first wanted to check that listed data exist on the disks. Lost disks make that false for legitimate reasons, so the check would have needed the fault bounds. Checking *deletions* needs none, and names the guilty write.
- It first also checked rows that are overwritten or discarded. Those are a holder dropping a corrupt fragment, and a peer discarding another chain's rows, so both are left out.

## The models

One model with votes, sums, keepers and removals was out of reach: with two vectors alone, the first `ledger.pml` had 7 million states. So `ledger.pml` has fixed keepers and one lost disk, and
`keepers.pml` has one batch. Limiting each step to three sets of servers (A alone, and a majority with or without A) cut the former to 0.9 million.

With a quorum of 60% of two voters, two mutations survived, since no round could end without a voter. The model's quorum is now one vote.

`keepers.pml` found one gap in the code as first written. The proposer refused to record a sum if over a quarter of its keepers had *answered a poll* as restarted. But a poll also confirms a process that has not answered it,
and that process then reports a complete share. With four servers and disks replaced in turn, a sum was recorded with one copy, and the next replacement lost it (`BUG_UNPOLLED_RESTART_IGNORED`).

`ledger.pml` also has the inventory's windows, and the rule by which a recovered vote is abandoned. Transcribing that rule found the rest of [vote-410](../bugs/vote-410-recovered-vote-abandoned-after-a-stop.md).

## Seeds with long rounds

The general seeds end most rounds within one or two heights, so they rarely fold an open round or release a listed batch. `simulation/churn.py` keeps a round below its quorum through
24 random steps. Its seeds start at 100,000,000, so that no regression seed changes its meaning. Each costs about 4 s of CPU.

`tests/simulation/test_ledger_seeds.py` seeds five mistakes, each with the acceptors' guard removed:

| mistake | seeds until it was caught |
| --- | --- |
| A recovery ignores the batch of its own decision | 2 |
| A running total from before an abort is recorded as a sum | 4, but many more after an unrelated change; it now has a directed test |
| An inventory of an earlier height is reused | 29, if only a nonempty one is reused; the test reuses any of its round, which is quicker |
| A round is final before its recovered votes are stored | 2 |
| A sum that the last decision does not name is deleted | 1 |

At first, the second and the fourth survived over 25 seeds. Simulated folds end at once, so no decision ever fell inside one. The scenario now loses blob writes for a while, releases
listed batches, and aborts just before the last votes.
