# Maintenance that loses nothing

Superseded by [Blobs, their keepers, and the erasure of votes](blobs.md) for every round whose sum is recorded.

Problem: the documented procedures of 0.1.0, one step at a time and with no other fault, lost data or stopped
the network. All figures are simulated unless they say otherwise.

| procedure | result in 0.1.0 | cause |
| --- | --- | --- |
| Restore 5 servers in turn (real processes) | An acknowledged vote was missing, with no abort. | Nothing copied the cell's log back to a restored holder: the leader remembered it as up to date. |
| Replace 7 disks in turn; rotate 3 servers | Tallies were unreadable (9 of 21 for the rotation). | The status covered labels only. Repair began after 60 s, at one round in 30 s, and took new rounds first. |
| Replace the only server (real processes) | Old labels were unreadable. | The phones' copies satisfied the removal's check, but nobody asked a phone. |
| Replace 2 disks with 1 of 6 peers offline (real processes) | No decision, ever. | Wiped peers were renewed at 20% of the registry, whatever was reachable. |
| Join with 1 of 3 peers down (real processes) | No decision, ever. | The newcomer counted as restarted, and raised the quorum that had to confirm it. |
| 14 devices run for a second | 27 reachable peers; quorum 28. | A join stayed pending for 20 s after its device had exited. |

## One status field

A second field, as a prototype had, would leave every script that follows the old manual unsafe. So
`first_missing_round` now covers all that a peer must copy, and is set while the peer is not ready.

It cannot cover the fleet's state: with 1 of 6 peers offline and another restarted, a restore is safe but a wipe
stalls the network until the sixth returns. Holding the field for that would block restores for ever in an idle
network, and an abort for each restart would cost the common case. The manual states the limit.

## The cell's log

| option | result |
| --- | --- |
| Abort when a cell's quorum has over M restarted holders | Not built: a restart of all peers looks the same, and must cause no abort. |
| The leader resends its log to a restarted holder | Not built: the leader is restored too, and then knows of no vote. The holder could not tell when it is done. |
| **The holder reads the other holders** | Chosen. The newest log and promise are delayed requests to the consensus protocol, so the models need no change. |

Wrong guess: aborted attempts could be recovered in the same way. In 4 of 80 maintenance seeds the wiped peer was
the leader, had promised its own higher ballot, and refused the older log for ever. That log is now written directly.

## Pacing

A budget in bytes a second needs the link's rate, which is a hint, and misses the cost of a rebuild on another
peer. A tenth of the default hint would take 25 s for one round of 7 peers with incompressible votes (calculated).
Repair instead pauses three times as long as a transfer of 16 KB took. That replaced the settling delay and the
interval between rounds.

Repairing every missed fragment at once was costly under churn, since a fragment of an offline phone's vote needs
a rebuild. In `live_fleet` at 300 peers, 56% of the missed fragments were those of holders that were cut off
from cells that had enough. Leaving those cut repair from 0.24 to 0.08 V of the mean upload in a round.
Asking one holder for the log before the others doubled the bytes of those replies, and was dropped.

## Removals

| option | result |
| --- | --- |
| Wait until no peer has anything to repair, then remove | Not built: it cannot save a cell that loses most holders at once, and the removing `Final` itself has fragments on them. |
| The leaving peer pushes its fragments, and says when it is done | Not built: a stolen key could veto its own revocation. |
| **Two decisions: `leaving`, then the removal** | Chosen. The layout gives leaving peers no new fragments, so the handover ends while rounds continue. |

Joins can push a repaired fragment's peer out of the search depth on the ring. The search therefore ends with the
64 lowest indices.

## Joins

A decision names each joining process's nonce, so it is fresh at its first height. The contact forwards a join
only after hearing the device for 2 s, and withdraws it on a suspicion. A silent exit takes 6 s to notice, and no
check closes that window. So a decision admits only as many devices as leave a quorum without them. The cost is
that a network grows by at most two thirds in a decision. With votes pending, each step first waited 60 s, and 100
joins to 20 peers missed a limit of 180 s; the delay now counts from the join's first request.

The contact kept that age at first, so a new contact restarted the delay: 6 joins to 3 peers took up to 141 s instead
of 80. Keeping the first contact for a whole rotation period fixed those runs, but a new placement also changes
contacts, and the last of 100 joins still took 187 s. The device now sends its age: 93 to 102 s in six seeds (simulated).

## Carry-over

Only a voter's request activated a cell leader. A holder with entries from an aborted attempt now does so too.
Failed searches were repeated only before the close, which never comes if the quorum needs those votes; they are
now repeated when peers return. Maintenance seed 3201874 found that a wiped voter could be chosen to carry its own
vote, and then denied having it; it is now the last choice.

A prototype of this made seed 1032852 of 0.1.0 miss its limit of 150 s. It has 272 peers, a bare quorum, and 2 s
for each 64 bytes of a proposal. The abort was proposed before the liveness phase, with 265 peers as reachable. About
245 corrected link rates made it over 20 chunks long, so it was chosen 82 s into that phase, by which time its
layout was stale, and a second abort followed. The unpatched run needed one abort, and passed with 14 s to spare.
An abort for an outage now carries no corrections. The seed's round is then final after 106 s. Competing proposers
on such slow links remain the largest part of that time.

## Transfers that grow

In the soak with 30 peers, of which 60% are outbound-only, a removal was unfinished after 45 rounds. A trace of the real
peers showed the cause. Fragments have 12 KB there, so a transfer was one fragment: 0.2 s of round trips, then a pause of 0.7 s.
The pacing took latency for load. A round took 25 s, and each of the frequent rebalances moved some of the work.

| option | result |
| --- | --- |
| Remove a holder at once if the cell has many more fragments than slices | Not built: the spare ones are the margin for a loss of 30%. |
| Copy from the leaving holder | Not built: 17 MB through its 1 Mbit/s take 136 s at the full rate (calculated). |
| Spread the repairers by a second hash | Not built: it halves the largest share, and doubles the work that a rebalance moves (estimated). |
| **Double a transfer until it lasts 1 s** | Chosen. It starts small whenever the queue was empty, so a few missed fragments queue no more than before. |

Two smaller changes came with it, and were not measured alone. The result of a transfer is polled after a quarter of its age,
not all of it. A rebuild of a final round asks for one spare fragment in four, where 4 spares for 2 slices had tripled its bytes.

| seconds for each round that a wiped holder refills (simulated, two holders) | before | after |
| --- | --- | --- |
| 160 peers, 4,000 probes | 15.7, 16.9 | 2.9, 3.4 |
| 30 peers, 12,000 probes | 10.4, 13.5 | 3.3, 3.7 |

The second holder's sources still had the votes that they had rebuilt for the first. In the soak, the handover ended after 28 rounds.

## Lost rounds

A lost vote kept `first_missing_round` set until its round expired, and the rest of that round was never copied. A timeout
would be wrong: while holders are offline, the next wipe can be the one that loses the round. So a peer whose transfer stalls
asks the holders itself, and gives a vote or a closed set up only if each source that is still registered has answered.
The search records who was silent. Asking the failure detector afterwards would miss a holder that has just returned.

Labels are never given up, since a phone may have the last copy. But the backfill now moves on to later rounds.

## Two ways in which a handover lost tallies

A generator that removes peers during crashes and partitions failed once in 248 runs, with a repair delay of 3 s. The
delay was not the only cause.

| fault | evidence | fix |
| --- | --- | --- |
| The handover's timeout ran during a partition, so the removal could follow the heal at once. | Tallies were lost in 2 of 16 runs in which 4 of 5 servers leave; now in 0 of 40. | Only time with a quorum counts, and a pause of the process counts as 8 s. |
| A leaving peer that was unreachable for a moment was removed like a dead one. | Found by reading. The only server restarted, and was removed with its tallies and labels. | It stays leaving until the others have finished or timed out. |

The first fix at first counted only failures while the leaving holders were reachable. With the second, a peer that dies
while it is leaving would then never have been removed. A peer that is already down when its removal is submitted is still removed at once.
