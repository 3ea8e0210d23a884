# How long to wait for a silent outbound-only voter

## Problem

The fix of [vote-4](../bugs/vote-4-reset-excludes-running-voter.md) gave such a voter 16 s from its suspicion, which itself comes 6 s after its last message, or after
the leader's first ping. In `live_fleet` at 1,000 peers some voter vanishes in every round, and the p99 from the last submit rose from 2.7 s to 19 s.
A leader that took over began all those waits again.

The 16 s were the time in which an *idle* voter notices a broken connection: 10 s to its next heartbeat, and a dial. Waiting less needs a voter that checks more often.

## Options

| option | verdict |
| --- | --- |
| Every voter checks more often | It doubles the traffic of an idle phone, and failed that test before. |
| Count the 16 s from the last message | Right only if the voter checks at each heartbeat, so it must be no earlier than the round's first vote. Kept, for voters without a lease. |
| The leader's pings grant a lease, and it sends the standbys every deadline | A prototype cut the median to 2.9 s. It put the leases into the failure detector and into `Ping` and `Pong`, and a successor still waited 16 to 22 s. |
| **The voter renews its lease with all three connected leaders** | Chosen. Each leader has its own deadline, so none is handed over. A renewal has no reply: TCP exposes a dead connection. It replaces the leader's ping and its pong. |

## The times

- **10 s:** 1 s to the next renewal, an outage of 6 s, and 3 s to dial. A SYN can wait 2 s for its retransmission, and the handshakes take up to four round trips.
- **At half of the cell's votes.** The leader's pings begin at the quorum, 2 s late. A voter that vanished just before them would be awaited past the last submit of a 25 s window.
- **Only in a round's first minute.** In a round of hours, 6 s save nothing, and a lease would cost every waiting phone three messages a second.
  If a round stays open after the leases began, their interval grows like that of pings, and they end after 10 minutes.
- **An announcement is a lease.** Otherwise a round in which all vote at once would request 600 leases for votes that are admitted a second later.
  It also carries the vote's size, since renewals can queue behind the upload.

A voter that vanished before the first request has no lease. The leaders tell each other when that request was sent, so a successor, or a leader that has restarted,
counts the 16 s from then. Such a voter now checks all three leaders once the first is 2 s late, and not only after its suspicion.

A first version gave a voter without a lease only those 16 s. An outage of 6 s that covered its check then ended too late, so it also gets 9 s from the outage's latest start.

## A voter that reaches only a backup

Once, on real processes, a running voter still addressed a backup 14 s after random resets, and the cell closed without it. The likely cause is a
[half-open dial](../bugs/vote-260-half-open-dial.md); that run was not traced. Whatever the cause, the backup knew that the voter ran, and the leader did not.
A backup now renews the lease of each voter that addresses it. Naming the leader to the voter would add nothing: it already dials it with each renewal.

## Gain

`live_fleet` at 1,000 real peers on 32 idle cores, the builds in turn, one run for each of three seeds. The p99 from the last submit of rounds 1 to 4, in seconds:

| build | seed 9201 | 9202 | 9203 |
| --- | --- | --- | --- |
| Only the fix of [hang-300](../bugs/hang-300-outage-measured-as-slow-link.md) | 11.6, 10.9, 10.4, 13.2 | 20.1, 10.3, 9.7, 10.2 | 15.0, 10.1, 18.8, 11.8 |
| With leases | 5.4, 3.3, 3.0, 4.2 | 9.9, 3.9, 4.1, 2.9 | 4.9, 4.3, 2.7, 2.7 |

In rounds 2 to 4, the mean upload fell from 188 to 211 KB to 167 to 196 KB, and the worst peer's from 2.1 to 2.8 MB to 1.6 to 2.3 MB. No run had a violation or an abort.
The release had a median of about 19 s on other seeds, and was not part of these runs.

With 12 real peers, the last voter was cut off before its submit, while the round waited only for it. It was counted after 16 of 16 outages of 6 s, and after 0 of 8 of 11 s.

## Cost

An outage of 7 to 16 s can now cost a voter with a lease its vote, if the round has its quorum and waits for no one else.

The first version also told the standbys in cells that awaited only servers. That changed the random order of two marginal fault tests, and served nothing.

## Test

`tests/simulation/test_voter_leases.py`; `test_running_voters.py` is unchanged.
