# Phones expire by the reports of a quorum of the gateways

- **Problem:** Uninstalled phones stay in the 60% that a round needs, and stop the rounds for good.
- **Decision:** A `Final` lists the phones that it expires (`records/phone_changes.py`). An expired phone leaves `Registry.members`, but keeps its row, so any signed request registers it
  again with one integer in a decision. A removal applies to an expired phone too, and is permanent.
- **Who is idle:** Votes are in the chain, but confirmations and late votes are not. Each listed server keeps one `PeerSet` for each round of the window (`roles/gateway/activity.py`), and
  reports the phones that are in none. The proposer takes those that a list quorum reports. An acknowledged confirmation is on a list quorum, so the two intersect. A wiped server reports
  nothing until it has seen a whole window.
- **No minority expires the rest:** (1) Expiries are only in a `Final`, which has votes of 60% of the registry before them. (2) `Finality.confirming_peers` still counts the expired phones in that
  round's confirmation. (3) An acceptor refuses a batch after which a quorum of the rest would be a minority of the old registry (`replication/phone_checks.py`), and the proposer applies the
  limit of removals over two rounds (`RemovalPolicy.limit_expiries`). `spec/partition.pml` models it, and `simulation/chain.py` checks it.
- **Cost:** Bitmap operations once for each height, and nothing for a message or a heartbeat. A registration waits for a checkpoint, at most one in 30 s within a round, and for 6 s of polls. The 30 s at first also followed a `Final`, so a phone that this had just expired waited 26 s or more (seed 6239).
- **Not solved:** If over 40% vanish within the window, no round is final, and nothing expires. From the servers' side that is a partition, so it stays the operator's decision (`--confirm-loss`).
- **Non-voting servers** stay in the quorum's base: otherwise the servers of a cut-off side could shrink what a round needs.
- **Rejected:** Expiry by wall time, which lets a partition expire the other side. Acceptors that verify idleness, since confirmations would have to be in the chain; a wrong expiry only costs a phone one registration.
