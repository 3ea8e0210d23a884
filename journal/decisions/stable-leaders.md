# Stable leaders with a pre-vote

Figures are simulated, unless they name real peers.

## Problem

Each role belonged to the first candidate that a peer reached. So a restarting proposer took its role back before any successor had finished
([hang-221](../bugs/hang-221-crash-loop-of-a-proposer.md)), and every peer that was asked to lead raised a ballot ([hang-74](../bugs/hang-74-proposers-preempt-slow-phases.md)).
A takeover was also slow: it needed a suspicion, since one observer's short timeout would have started a duel.

## What etcd does

We read `Step` in `raft.go` of etcd-io/raft. A pre-vote changes no term. A follower that has heard its leader within the election timeout ignores both kinds of vote
request, unless the campaign is a transfer, which the old leader starts with `MsgTimeoutNow`. That lease rests on heartbeats from the leader to every follower.

## Options

| option | verdict |
| --- | --- |
| A lease at every acceptor, as in etcd | The proposer has 1,000 acceptors and sends no heartbeats. A lease that starts with each broadcast would delay a takeover by its whole length. |
| A poll without a ballot over the relay tree | A relay node keeps one request, so pre-votes would displace the leader's. It also adds a pass through the tree to each takeover. |
| Follow the owner of the highest promised ballot | The blocked side of a partition has the highest ballot, and would lead after the heal. |
| Count restarts at each peer | Tried three times before; peers disagreed. |
| The candidate alone asks the leader | One round trip less, but one lossy link deposes a leader. |
| **Five electors ask the leader when a candidate asks them** | Chosen. It costs nothing until a peer misses the leader, and the fan-in is constant. |

The electors are a sample, so a majority of them may be gone while the log has a quorum. A silent elector therefore counts as a grant. That is safe, since an election only decides
who starts a ballot; no rule of `consensus/` changed, and no model. A candidate that has no quorum can thus win a pre-vote. It does not become the incumbent, which needs phase 1.

## Priorities

Under partial links, some voters reach only a backup, and a strict lease would never admit them. So a pre-vote compares priorities (`messages/election.py`).
A backup whose requesters miss the leader may start a ballot beside an idle leader, but not during another peer's phase, and it does not become the incumbent.
A proposer with the result outranks one that only polls, which keeps [hang-141](../bugs/hang-141-result-proposed-in-superseded-ballot.md) fixed.

This replaced the extension of a backoff for each competitor, the backoff after a first preemption, and the relay's deferral of other ballots.

## What was wrong

- **Twelve proposers with the result never finished.** A granted candidate did not know the highest ballot, was refused at once, and lost its turn. Replies now carry that ballot.
- **The standby's own suspicion made it a backup.** It then preempted a leader that all electors had just confirmed. Its watch now only starts a pre-vote.
- **A process that restarted within a round trip won the tie** against its successor. It now has the lowest priority.
- **Cell leaders probed the proposer during any proposal.** On a slow link they elected a successor, and the labels were sent again. A larger one is now probed only once it is complete and three times its transfer has passed, or in an outage.
- **The relay deferred the elected proposer's ballot** for 6 s, for a transfer whose source had just been found silent.
- **The incumbent sat out a backoff of a minute** while its backups gave way (seed 5100128, a bare quorum). A leader that reaches its electors now has no backoff,
  and no peer drops a ballot whose proposal is in transit.
- **hang-110 was fixed by luck.** One request during a brief suspicion subtracted the whole gap since the previous request. The backup's timer now runs backwards only while it suspects.

## Takeover at the end of a round

150 peers of `live_fleet_control`, 8 s of voting, one seed. The peer falls silent so many seconds after the last submit. The figure is p99 of the labels; about 1.0 s without a fault.

| role | silent at | before | election | with the further changes |
| --- | --- | --- | --- | --- |
| the last voter's leader | -0.5 | 3.33 | 2.54 | 2.00 |
| | 0 | 3.42 | 2.96 | 2.50 |
| | 0.2 to 0.3 | 3.34 | 3.47 | 2.89 |
| | as it closes | 3.32 | 4.86 | 1.0 to 2.4 |
| proposer | -0.5 to 0.2 | 2.3 to 2.7 | 2.3 to 2.4 | 2.3 to 2.4 |
| | during its Accept | 3.5, 7.7 | not hit | 2.8 to 3.7 |

The election alone gains little: two hedge timeouts replace one and a suspicion of 1 s. The further changes were a successor that asks for receipts at once, a standby that
keeps probing after the close, and cell leaders that probe the proposer once a small proposal is late.

## Later heights

| option | verdict |
| --- | --- |
| Each peer carries its incumbents to the next height | Peers that missed the notice would disagree, and an undisturbed round would gain a redirection. |
| The decision demotes the first candidates that have restarted | Built first. A process with a proven disk does not count as restarted, so the common case was missed. |
| **The decision demotes the first candidates that an election has replaced** | Chosen. The layout exchanges them with the second ones until the next rotation, so no message is needed. |

A successor with less than half of the uplink rate gives the role back at the next height. If a third candidate was elected, the second leads at the next height. Delegates are assigned without regard to `demoted`, and the second proposer can also be a relay; neither cost was measured.

## A heal

`partition_heal` at 250 peers, one seed. Round 2 is split in halves for 30 s.

- **Two leaders duelled for 15 s after the heal.** During the partition, voters had asked backups, which were then *required* and kept preempting the leader. A backup now restarts its
  delay when it regains a quorum, and the leader outranks it for 8 s. Both together: labels 18.0 s after the heal before, and 12.5 s after.
- **A returning leader preempted its successor**, since it took its stalled connections for silent electors. After a preemption, an elector counts as silent only after 2 s.
- **A blocked proposer received the labels with every poll** if it lacked the accepted proposal: 22 V in round 4 at 300 peers. It now names the newest log that it has seen. That round was not run again.

One run of the whole workload on 200 real peers of a shared machine passed its checks. Round 2 had its labels 9.2 s after the heal, the worst peer moved 48 V (in round 3),
and rounds 1 and 3, which need no heal, took 22 and 36 s; those two were not traced.

The targets of 8 s and 15 V are missed. The 12.5 s are:

| seconds | step |
| --- | --- |
| 2 | connections return; the other side's ballot is preempted |
| 2.5 | the leader collects receipts, and waits for 2 s without one before it asks for fragments |
| 5.5 | incompressible votes are dispersed again, on links of 1 Mbit/s |
| 2.5 | the tally and the labels |

Catching up and repair are no longer on that path: votes of final rounds are folded instead of repaired, and `HistoryPage`s cost a peer at most 4.2 V. So no further budget was built.
The worst peers are a relay of incompressible labels that also serves lost nodes (16 V of chunks in round 1), and the leader of 140 holders, whose pings, receipts and log
requests add up to about 20 V each way while the partition lasts. Asking returned holders for their own fragments at once should save 1.5 to 2 s; it was not tried.

## A quarter of the servers

400 peers, 60% outbound-only, all votes at once; the lost servers include the proposer and the cell's leader (`leaders_lost` on real peers). p99 of the labels; 2.2 to 2.7 s without a fault.

| the servers fail | killed | silent |
| --- | --- | --- |
| 0.3 s after the submits | 3.2 | 9.3 |
| as the proposal starts | 3.1 to 3.5 | 5.9; 8.1 while only proposals of four chunks were probed |

On 120 real peers of a busy machine, one run with kills passed its checks, in 3.6 and 2.4 s. In the case of 9.3 s the new leader is prepared after 1.6 s. It finds the silent holders only at about 5 s, and then has their fragments sent again.
[Finding that outage sooner](outages.md) has since lowered it to 8.1 s.

## Not done

- A cell's fourth and later candidates are never elected, since outbound-only voters stay connected to the first three. They lead after a suspicion, as before.
- A backup still admits votes in ballots of its own. Forwarding its requests through an elector would end those duels too.
- The heartbeat root is the first reachable candidate, not the incumbent. While they differ, an idle peer's status can lack the proposer's reason for a missing quorum.
- A voter that returns from a long outage may still suspect the leader, and ask a backup. In one run it reached the leader after 9.4 s, although the backup's pre-vote had found it
  within 0.1 s. A refused candidate could name the leader to its requesters, as it names an incumbent.
- `RoleRequests`, `BlockedProposers` and the predecessor's timeout remain, for the backups of partial links.
