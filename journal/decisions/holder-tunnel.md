# Reaching the holders of released votes through another peer

- **Problem:** Consensus passes through outbound-only peers and relays, but a poll's inventories and an executor's fetches needed direct links. So an abort left out acknowledged votes whose holders ran with intact disks
  ([history-6](../bugs/history-6-holders-behind-other-peers.md), [hang-710](../bugs/hang-710-relay-hides-a-released-holder.md)), or waited for the tally's timeout first ([hang-702](../bugs/hang-702-recovered-votes-behind-partial-links.md)).
- **Decision:** From cluster version 8 on, a server sends three requests through any one acceptor: for an inventory, for a vote's fragments, and to store the sum of recovered votes. It does so only after an abort, and only to servers that it misses.
  The messages are sealed with AES-SIV, under a key from the two servers' static keys.
  Since [hang-90](../bugs/hang-90-phones-dial-no-omitted-server.md), the tunnel also carries the vote of a server that reaches only a few outbound-only peers.

| option | why not, or why |
| --- | --- |
| Do not abort while a quorum reaches the holders | The holders' side may be unable to decide; [vote-50](../bugs/vote-50-omitted-server-aborts-a-healthy-attempt.md) tried two such rules. |
| Tunnel every message, and let the detector hear it | The next layout would give roles to servers behind a phone's link, and every later round would depend on it. |
| A cut-off holder pushes its fragments | Dead holders would cost nothing. But the `Final` must know that a push is coming, and a holder that the polls reach does not know that the executors miss it. |
| Fragments in the polls' replies | Every relay would read votes, and each poll would repeat them. |
| **Requests through one intermediary, invisible to the detector** | No role moves, and an ordinary round sends nothing more. |

## What failed on the way (simulated)

- The first version fetched the votes and then stalled: their sum needs a majority of the servers, which the lone server does not reach either.
  Accepting the sum on the layout's servers alone ended the round, and broke the simulator's rule that a recorded sum is on a majority. The rule stayed, and the blobs take the tunnel too.
- Two sides then aborted each other 21 times in 60 s. An executor kept searching for the closed set of a batch that had been released and recovered, and its report counted. A recovered batch has its closed set in the decision, so such a report is no longer sent.
- Behind a phone with 64 kbit/s, one executor had a route and another reported the vote as lost. The poll missed the holder too, so the abort followed, and the probes of the next height waited behind the fragments.
  The proposer now counts a holder that has answered through the tunnel as reachable.
  That first held for the whole round, which the scripts of history-4 and history-5 showed to be wrong: a returning holder answers both ways, and its next crash then cost a tally timeout and its votes. It now ends with a direct message, or after the tally's timeout. A limit of 60 s was too short for 4 votes at 32 kbit/s.
- `PendingRequest` repeats a message whenever the direct connection fails. That sent each vote through the phone 3.4 times, and 8 votes at 32 kbit/s missed the tally's timeout. With its own timer, which each arriving vote restarts, it is 1.2 to 2.3 times, once for each executor,
  and the round ends after 61, 120 and 214 s (4 votes of 94 KB at 64 and 32 kbit/s, 8 at 32).

## Cost

After an abort, if most holders of a released cell are silent, the `Final` waits until 4 s after the proposer's first probe, and polls each second meanwhile. A wait of 6 s from the first complete poll
failed a test of `test_silent_groups.py`, so the probes now start with the poll. Such a round ends about 5 s after its abort, instead of 3.5 s (simulated, 80 peers). Each probe goes through the holder's relay parents and 8 random peers.
The report of a recovered vote as lost comes 4 s later too. A forwarding phone carries each vote twice.

## Limits

A holder that is two intermediaries away, or whose only links are to a few peers of a large fleet, counts as down. The key has no forward secrecy, so a peer that records what it forwards can read it once it steals either server's key.
