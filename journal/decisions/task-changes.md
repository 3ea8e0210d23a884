# Changing the task of a running network

## Problem

A new vocabulary needed a new network, which refuses what the phones have learned. [Orders](orders.md) already give each round its settings, and the counts of probes and classes are settings.
Three things were missing: a way for a file of many megabytes to reach everyone, a rule for when to switch, and a guarantee that no vote is counted under another task.

A switch that comes too early is the worst failure. Its first round misses the quorum, and only a `Final` can apply an order that undoes it.

## Who is ready

| option | verdict |
| --- | --- |
| A peer is ready once it has the file | The peer does not compute votes. An application that knows nothing of changes would be counted, and then stall the first round. |
| A flag in the admission, collected by the cell leaders | It adds a byte to every vote's path, and a phone's confirmation never passes a leader. |
| Gateways report to the proposer, as for idle phones | It covers phones only. A thousand peers need a tree. |
| **A set in the answer to the proposer's poll** | Chosen. The relay tree merges it, a gateway adds its phones, and the field is absent unless a task is announced. |

While a task is pending, the proposer repeats its poll at the backoff of its pings. A report is fsynced within 8 s, and repeated with each vote and confirmation, so a lost one only delays the switch.
Acceptors do not check readiness: they would need the sets, and no result depends on them. The reason for a delay is in the `Final`'s verdicts, so every peer can show it.

The ready voters must be a quorum under the present settings and under each pending order, because one `Final` can apply both.

## The file

| option | verdict |
| --- | --- |
| In the order | Every decision passes the relay tree on the round's critical path, and stays in the chain. |
| As blobs of the stored sums | Those belong to a round, expire with it, and are erasure-coded, although every peer needs the whole file. |
| Pull from random servers | With one source among 1,000, each peer would open several connections a second, and displace those that the round has warmed up. |
| **Pull from the parent in the relay tree; a server that has it offers it to its parent** | Chosen. A denied requester gets an offer later, so nobody polls quickly. One random server in each pass covers partial links and old files. |

A file is served only after its digest is verified, so it takes one transfer for each level of the tree. Pipelining would need a hash for each part, and a task is announced rounds ahead anyway.
The transfer has the window and the pauses of the [other background work](background-work.md).

## What a phone trusts

The first design put the announcement into the unsigned status. But a phone votes on a task before any result has been counted under it, so one gateway could then choose the probes, and read the vote.
The announcement and the next round's task are therefore optional last fields of the certified result. Servers at different heights must sign the same bytes, so both are as of that round's `Final`.
The price is that phones learn of an order one result later than peers.

## No vote under another task

- A phone's vote has always signed its task. The gateway compared it with the *open* round's, which would have refused a repeated vote for the last round of the old task.
- In the HTTP API, `task_digest` was optional. Two vocabularies of one size would accept each other's votes, so it is required from the first change on.
- A PUT can wait while its peer catches up across a change. It is checked again before each submit.
- A delegate's copy of a voter's previous vote is no base for the next task, and is dropped.

## Evidence

The simulator publishes tasks of 1 to 300 probes and 2 to 32,000 classes in half of the seeds that have orders. Of the first 120 such seeds, 66 reached a switch, and none failed.

## Not done

- The removal of a server does not wait for its successors to have the files. Their status reports a missing one, and `task restore` brings it back.
- A download has one request outstanding, so it uses about half of a link whose round trip is 0.25 s.
- The switch of a fleet of 1,000 real peers, and the time for which a large file spreads there, were not measured.
- The seeds draw task orders only for fleets without phones. With that condition inverted, 40 seeds passed, but only 3 switched the task, so the simulator says little about phones.

## Seeds that failed and are not traced

One batch of 256 seeds with orders, on `67fab027`, had two failures of liveness, and none of safety. In seed 15376, a slow download of the task appears to delay the folds past the limit.
In seed 15423, a round stalls after a rolled-back disk has lost a vote, while its order is still pending. Both were later traced on that commit:

- **15376** is slow, and not stuck. The download runs until second 150. Round 2 had a checkpoint, so its sum has many small blobs ([hang-630](../bugs/hang-630-removal-waits-for-many-small-blobs.md)), and storing it takes 2,068 messages, until second 215.
  No decision has recorded it when the limit ends, at second 262.
- **15423** is the situation of the known issue vote-35, and the order plays no part. Peer 3 loses its vector with its disk, and gets `already_voted` for another. The abort then gives its vote up, and it has none to send, although the quorum needs it.
