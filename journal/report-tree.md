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
levels. Reports of lost votes and membership changes still go straight to the proposer.
