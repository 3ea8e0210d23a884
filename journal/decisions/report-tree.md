# The proposer's fan-in

## Problem

Every cell leader reported straight to the proposer. At 40,000 peers that is 250 connections, and the
proposer had 427 in all (simulated), against a limit of 400. Fan-in must not grow faster than log N.

## Options

| option | result |
| --- | --- |
| Exempt the proposer from all other work | About 390 connections (calculated), and still linear in N. |
| Cell leaders form a tree, and merge their children's reports | A cell that is down cuts off its subtree, including the requests of peers that are catching up. If children disagree about their parent, each merged report is partial. Not built. |
| Send reports over the relay tree | Its replies belong to one ballot, but reports must flow before any ballot, and select the proposer. Not built. |
| **Forwarders that merge nothing** | One more hop above 32 cells. The proposer's logic is unchanged, and so is every network of up to about 4,000 peers. |

A forwarder does not retransmit on a timer: a deposed leader's last report would then keep a backup
proposer leading for the length of the lease. Answers follow the recorded route back, so they need no
state.

## What failed

| version | failure |
| --- | --- |
| Each level sends a report past every blocked proposer | Copies multiply by level. With no quorum, seeds 12759, 13284 and 14553 sent over 10,000 messages a simulated second, or never ended. |
| Reports also go to each forwarder that has delivered a directive (the first fix of a stall; see review.md) | More of the same. 16 peers sent 52,000 reports in 30 s, and dropping equal copies did not end those seeds either. |
| **One path for each message** | Only the leader sends copies, to at most two backups. A directive is answered on its own route, which also cures the stall. A forwarder never sends one message twice to a peer. |

The limit of two backups matters without forwarders too. In a fleet just below its quorum, some cell
sees 60% by chance, and would have woken one proposer after another, each polling every peer.

The radix is `merge_radix`, which the simulator mostly sets to 2 or 3, so small seeds have several
levels.

## Merging after all

Forwarders that merge nothing bound the proposer's connections, but not its bytes: with votes spread over 15 s,
each cell reported about 40 times, and the proposer downloaded 315 KB a round at 4,000 real processes and 950 KB
at 12,000. It also sent each cell a request every 2 s, and got an answer to each.

| option | result |
| --- | --- |
| Leaders report only changes of state | A prototype: 520 KB at 40,000. Still one message for each cell, and the straggler timeout could start 8 s late. |
| Forwarders send lists of reports | About 50 bytes for each cell and change (calculated). Not built. |
| Counts in place of sets until the close | Cohort minimums and the attendance need the sets. Not built. |
| **A report covers a set of cells** | The objection above, that a merged report can be partial, goes away once it names its cells. The proposer's view is one more merged report, so one function serves both. |

- A forwarder sends what has arrived since its last report: at most every 2 s if only admitted votes have changed,
  and otherwise every 50 ms. These are rate limits, not delays, so they do not add up over the levels.
- Peers are named by their positions among the voters of the report's cells. 4,096 voters take 512 bytes, where
  their indices among 40,000 took 5,000. A report can then no longer name a peer of another cell.
- A merged report has no single route. Each node remembers who has reported to it, and replies go down hop by
  hop. That removed `ForwardedReply`; `ProposerBlocked` and `CellUnreachable` became `RouteRefused`.
- A request is answered only if the reports go to another peer than its sender.
- Measured uplinks travel only with a closed cell's report. An abort therefore registers fewer of them.
- Losses take the same tree, as `InputLost`, one a second for each group.

**What failed.** A peer that served two nodes of one level was sent one refusal for the cells of both, and closed
the connection for an invalid address. Messages to reporters are now split by group.

**What remains.** A forwarder that was left for another
can send one stale state up to 2 s later; the cell's next retransmission corrects it.
