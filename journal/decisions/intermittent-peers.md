# Peers that are usually off

The quorum rules below stand. The phone itself is no longer a peer: see [running-phones.md](running-phones.md).

## Problem

Every registered peer was a voter, an acceptor and a candidate for every role. Phones that charge are 21% online, so no
decision had its 60%: on such a schedule 0.1.0 finished 0 of 6 rounds, and acknowledged 0 of 665 visits. sleeping-fleet.md has the
runs, and target-participation.md the closing of a long round.

## Design

The operator marks a member `intermittent`. It counts in the quorum of votes, and in nothing else.

| question | options | choice |
| --- | --- | --- |
| Who accepts? | Whoever is awake; the best-connected 45; **every peer that is not intermittent** | The first forks. The second needs a decision that names the acceptors, and pays only where few devices stay on. With the third, a fleet without intermittent peers has the same quorums as before. |
| How is such a peer reached? | Dialled if it accepts connections; **never dialled** | A dial to a sleeping phone costs a timeout, and a peer without a role is never needed first. So it is treated as outbound-only, whose paths were tested already, and it does not listen. |
| How does it get the labels? | By polling; **as a leaf of the relay tree** | It checks the proposal and keeps it in memory, but writes and promises nothing. Polls skip it, or each waking phone would wake all others. |
| Is its absence reported? | Like any other; **no** | 80% absent would look like a partition to the abort policy, the relay bypass and the rebalance, and every poll would carry a bitmap of the fleet. Reports, views, heartbeat counts and `Decision.reachable` hold acceptors only. |
| Does a holder await its vote? | No, as for an absent peer; **yes** | Otherwise every vote would be one of the cell's last, with unasked receipts, early counting and probes. The close of an hours-long round is 0.3 s slower for it. |
| Is a wiped one held back? | Like an acceptor; **no** | It has promised nothing. No poll counts it, so it would never have been tolerated. It still needs a proof of freshness before it calls a round not final. |

## A quiet round

A leader pinged every voter each 2 s while a round was stalled, which a round of hours nearly always is. Messages an hour, simulated
with 200 peers, 20 of them inbound, and a vote every two minutes:

| option | an admitted voter | the leader |
| --- | --- | --- |
| before (0.1.0: 4,145 for the voter) | 1,890 | 304,000 |
| A watch pings at a thirtieth of its age, at most every 30 s | 1,740 | 247,000 |
| **The same, with the age of the round** | 492 | 35,000 |

The second row failed because each vote ended the stall, and so the watches. What remains is the heartbeat (360) and the voter's
reminder (120). An idle mode for the leader was the alternative: one more state, and nothing for the other watchers.

A failure in a long round is noticed up to 30 s later. A vote does not wait for that: the leader moves the fragments of silent holders
after its receipt timeout. Pinging the holders as soon as receipts were late gave the same 6.5 s, and was removed.

## What remains

- The always-on peers hold all data, and 60% of them must be reachable. A fleet with none is refused.
- A membership change aborts the open attempt after 60 s, and every vote is dispersed again. A joining phone must stay awake that
  long. Storing the tally, so that a decision need not end the attempt, would remove both.
- Each waking phone causes a poll of all acceptors, at most one a second.
- A lone vote costs its leader two exchanges with every holder, since nothing is batched.
