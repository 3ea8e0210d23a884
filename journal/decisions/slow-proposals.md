# Proposals that outlast the timeouts

## Problem

`crash_recovery` at 5 peers stalled with proposers preempting each other. The first fix, exponential
backoff, was made from counters alone (review.md). The simulator could not show the stall, since its
messages took no time to send. `Scenario.chunk_seconds` now makes each chunk of a proposal block its
connection, and 15% of the faulty seeds use it.

**The diagnosis was wrong.** With a proposal of 16 s and *no fault at all*, 5 peers took 16 to 163 s.
The proposer's pings waited behind the labels, so it suspected the receivers, gave up the ballot, and
sent the labels again. Duels were a consequence.

## Options

Simulated seconds to the final round. "Slow": 5 peers, a transfer of 16 s, 8 seeds. "Duel": 14 and 21
peers, a transfer of 24 s or more, and a cut that makes the backup lead too; 6 seeds each. Each row
adds to the one above.

| change | slow | duel |
| --- | --- | --- |
| exponential backoff only | 16–163 | not run |
| A receiver reports its chunk count every second; a retransmission resumes from there | 16 | 79–327; without the backoff, 78 to over 600 |
| A relay node ignores a rival's ballot while a transfer makes progress | 16 | 78–173 |
| A proposer finishes its Accept although some acceptors have a higher ballot | 16 | 47–101 |

The first version of the third row deferred every ballot. That would have delayed the successor of a
killed proposer by up to 6 s, so a ballot is not deferred if the transfer's source is suspected or is
the sender itself. With all four rows the backoff changes none of these runs. It stays, shared by both
logs in `ballots.py`, because Paxos has no other general cure for duels.

## A peer that suspected itself

Seed 3536 on a6f7f63 stalled with a quorum of 100%. The simulator had reported a failed connection
from a peer to itself, and nothing ever cleared that suspicion. The proposer then passed it down the
tree with every ballot. The detector now ignores its own index, and a blocked proposer sends no
suspicions, so that no wrong one can block every ballot.

## Copies that queue faster than they drain

`split_at_quorum` at 5 peers, seed 3, passed, but its round 2 took 160 s from the last vote, and a thin
peer sent 4.9 MB. It was the only holder of two votes, and a fragment took it 3 s. Each requester
repeated its request after 2, 4 and 8 s, and each repeat got a full answer.

| option | result |
| --- | --- |
| A longer delay for each kind of bulk answer | Seven places, each needing a guess of the link's rate. Not built. |
| Pause background repair during a round | It caused two thirds of the bytes here, but real rounds are open all day. Not built. |
| **The transport drops a large frame while an equal one is unacknowledged** | One place, and no guess: the kernel knows. Round 2 took 51 to 73 s (six runs), and round 3 took 10 to 16 s, not 89. |

The rest is an abort and the carry-over of 94 KB votes over the thin link.
