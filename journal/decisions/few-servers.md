# Fleets with few servers

Where 90 or 95% of the peers are behind NAT, `vanishing_voters` took up to 44 s. No timer for a voter caused that: the rounds waited for the servers' uplinks, which were used unevenly.

## Roofline

Peers behind NAT cannot reach each other, and labels are not sent before they are proposed. So the servers together send one copy to each peer, after the last vote.
That takes `peers × label bytes / sum of the servers' uplinks`, and no protocol of this kind can do better. The labels of `keyboard` take 58 KB in round 1, 17 KB in round 2 and 8 to 13 KB soon after.
The last vote adds 0.8 to 2 s for its upload, its copies to every holder and the count. **Round 1 can therefore take 6 s only with over 110 kbit/s of server uplink for each peer.**
The mobile links give 205 on average with 90% behind NAT, and 103 with 95%. The fleet of the 44 s had 25.

A voter that vanishes is awaited for 10 s after its last message, which the promise about outages of 6 s requires. The workload's last such voter submits 5 s before the last submit, so that wait can reach 5.3 s.

## Four causes

The fleets are those of `vanishing_voters`. Figures are seconds from the last submit to the labels in round 1, one run each; each row includes those above it.

| peers, behind NAT, seed | 60, 90%, 5 | 100, 95%, 2 | 100, 95%, 1 | 60, 95%, 6 |
| --- | --- | --- | --- | --- |
| servers of 5,000; 1,000; 256 kbit/s | 1; 3; 2 | 2; 2; 1 | 0; 3; 2 | 0; 1; 2 |
| the labels alone, calculated | 3.2 | 3.7 | 13.1 | 18.1 |
| **simulated**, without CPU time; the last undisturbed peer | | | | |
| before | 7.8 | 9.6 | 45.3 | 32.4 |
| 1. the tree is planned for the real proposer | 5.3 | 5.5 | 43.2 | 34.5 |
| 2. the leader and the proposer disperse too | 5.3 | 5.3 | 24.7 | 28.6 |
| 3. queued fragments yield to the proposal | 5.3 | 5.3 | 24.3 | 23.1 |
| 4. the proposal is paced, relays first | 5.3 | 5.4 | 25.2 | 23.1 |
| **real peers**, traced, on a busy machine; p99 | | | | |
| before | 8.8 | 10.3 | | 35.7 |
| 1 | 8.0 | 7.4 | | |
| 1 to 3 | | | | 43.6 |
| 1 to 4 | 6.2 | 7.1 | | 27.3 |

1. The root's fan-out followed the *mean* rate of the four proposers, so one of 1 Mbit/s sent 14 copies where 7 were its share. The three that were not proposing did not relay.
   The tree now depends on the height's first proposer, and on exact rates. In 48 drawn fleets of 20 to 150 peers, its busiest uplink needed up to 2.3 times the limit; in the same fleets it now needs up to 1.2 times.
   The price is a new tree every 16 heights. Always proposing on the fastest server would avoid that, but would change the roles of every small network.
2. With five holders, the leader and the proposer had 57% of the capacity and no voters, so the last vote was admitted after 22 s. One with over an eighth of the capacity now stays a delegate, if each holder has over four voters.
3. A thin delegate sent 400 KB of fragments after the close, beside the labels. Those votes were already admitted through other delegates.
4. Each relay gave all chunks to TCP at once, on up to 70 connections. Its queue overflowed, and the unluckiest connection backed off: in round 2 of the last fleet, a relay's chunks came after 13.6 s, and most leaves' within 7 s.
   The simulator has no queue limit, so it shows no gain. Only the real run with changes 1 to 3, which was *slower* than the start, exposed it.

Pacing trusts the registered rate, so a rate that is too low by the tolerated factor of 2 costs that factor. It applies only where there are over six peers for each holder.
In other fleets a relay has about ten children, and it was not tried there.

## Not built

- **Voters that disperse their own votes.** They have 95% of the uplink capacity. Without a fast server, the copies of round 1 still delay the close by 9 to 18 s (simulated), and this would end that.
  But the labels alone miss the goal in such fleets, and a vote would be exposed to its voter's loss for five times as long.
- **More slices in cells of five to seven holders**, which store a whole copy each. That needs a new placement version, and weakens the redundancy.
- **A shorter lease.** Faster dials could save about 1.5 s (calculated), but not on a satellite link.

## What remains

- An admission in a cell of under 12 holders needs every one. In three real traces, a late fragment of 16 KB took 0.9 to 1.3 s to a holder with a thin link, probably after a lost packet.
- In one simulated run, a server of 256 kbit/s measured 669, and so proposed round 2, which took 4.0 s instead of 2.4. It was the target of many other peers' measurements at the time. That was not traced further.
- If the only fast server, or one of two servers, falls silent, the round takes as long as that lasts: 68 to 117 s in two simulated fleets whose outages had 48 s.

## `live_fleet` with 20 peers

Of 24 real rounds on a busy machine, seven took 6.3 to 18 s. Three of 72 simulated ones took 6.4 to 8.5 s. With eight servers, the peer that falls silent around the last submit is often one with a role.

| silent | what the round waits for |
| --- | --- |
| The proposer, in the middle of its proposal | Its suspicion, about 5 s. Its rivals defer to an incomplete transfer for `ping_timeout`, so that a thin proposer is not replaced. |
| A second holder or the proposer, while one holder is absent and one has just restarted | Its suspicion. The cell has no spare holder left for a hedge. |
| The only fast server, in round 1 | The labels, on the other servers' links. |

None of them waits for a voter, and none was changed. The round of 18 s was chosen after 8.7 s. The substitute of its only relay had skipped one running child, and such a relay has no standby,
so that child heard of the decision only after its next heartbeat. A peer now announces the decision to all children of each node that it serves.
