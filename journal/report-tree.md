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
proposer leading for the length of the lease. It only repeats a message when its recipient changes.
Answers follow the recorded route back, so they need no state.

The radix is `merge_radix`, which the simulator mostly sets to 2 or 3, so small seeds have several
levels. Reports of lost votes and membership changes still go straight to the proposer.
