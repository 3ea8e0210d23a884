# A second reading of the protocol

A model that had written none of the code read the protocol against the documents, after 12,000
clean simulator seeds and a clean fault matrix. It found no wrong result, and seven other bugs, each
reproduced. `tests/simulation/` has a test for each.

| | bug | why the tests missed it | fix |
| --- | --- | --- | --- |
| 1 | Wiping 3 of 5 idle peers in turn, each after the previous was `ready`, stopped the network for good. A peer stays wiped until its attempt ends, and the renewal never ran without votes. | The simulator's bound counted such peers as wiped, so it never injected the third wipe. | The proposer renews the attempt as soon as 20% are wiped, and those peers report `ready` only after that. A wipe in a network of up to 5 now costs an abort. |
| 2 | A leader that reached only its backup stalled everyone: the others asked the backup, which deferred to the leader. | The liveness phase heals a core and cuts off the rest entirely. | A backup that is asked for 15 s leads too. A proposer without a quorum says so, and leaders that see one turn to its backup. Directives also go to the leader that reports. Fragments that stay missing move to holders that the disperser reaches. A peer whose own rebuild failed asks another. |
| 3 | A holder whose fsync hung answered pings, so its slots were never moved. One was enough below 12 holders. | Simulated stalls always ended. | A peer is silent while a write is more than 8 s old. |
| 4 | With half of the peers outbound-only, or thin peers absent, the fastest 30% were over half of the holders, and their loss made a tally unreadable. | All workloads have 80% holders. | The code has fewer slices, and so more parity, where 30% of the voters could be too many holders. It is unchanged for the `mobile` mix with everyone present. |
| 5 | A third read of overlapping tally rows got 503: executors took new reads for retransmissions. | Reads were at random rows. | Requests name their job. |
| 6 | One failed search for a vote to carry over was final, even if the holders returned long before the close. | Promise 3 allows it. | The search is repeated before `Close`. |
| 7 | A voter that slept through the retention got 409 for its counted vote. | No client repeated so old a vote. | The admission is written when it arrives. It costs one more fsync a round. |

Bug 2 took three attempts. The first fix, the backup that leads, left the proposer's case. The second
left two of the 20 pairs of 5 peers: in one the isolated peer was a task executor and reported votes
as lost, so that every attempt was aborted; in the other the directive to close went to the wrong leader.

## Tests that were changed after they failed

| test | change | second reading |
| --- | --- | --- |
| repair under repeated 30% losses | from 20 peers with cells of 10, to 40 peers in one cell | Not justified: the original had found a real bug, several repaired fragments on one keeper. That is fixed, and both versions run. |
| the simulator's bound on wipes | counts a peer until it leaves its wiped height | Right for safety; accepted once bug 1 had a directed test. |
| removal with an index out of range | expects 400, not 422 | As strict. |
| a vector acknowledged after a wipe | 6 peers in place of 5, since one wipe of 5 now causes the abort too early; assertions unchanged | As strict: it fails without the fix. |
| two tests of a peer that reaches only one other | "a quorum is counted" in place of "every connected peer" | Enough for the promises, but looser than the product. They now require every peer except those two. |

## From the runs on separate machines

A round that had its votes, but only 140 of the 144 acceptors it needed, gave "the votes are being
tallied" as its reason for a minute. The reason now names the reachable peers.

## From the fault workloads

`crash_recovery` at 5 peers, seed 2, on bec100c broke no promise, but round 2's tally was unreadable.
The round had 3 holders. One was paused during the `Close`, and of the other two one was later wiped
and one rolled back. That is beyond the bounds, yet the paused holder had every fragment that was
needed, and lacked only the closed set, which background repair would have fetched after 10 minutes.
A holder now fetches a missing closed set as soon as it has the `Final`.

The same workload and seed then stalled in round 3 on 2dc7904, with all 5 peers running: every peer
had become a backup leader, and proposers kept preempting each other. The diagnosis is from the peers'
counters, not from a trace. A directive that only answered a backup's report counted as a request to
lead, so backups never stepped down; and a rival retried within 2 s, while an Accept on a thin link
takes 12 s or more. Directives no longer count, and the delay doubles with each preemption, up to
45 s. The first version of that fix failed 4 directed tests, because after a long delay the next ballot
was already stale; the counter now jumps by the delay. That diagnosis was incomplete: slow-proposals.md
has the cause and the regression tests.

## Second reading of the protocol, at 064267c

| bug | fix |
| --- | --- |
| One cut link between a forwarder and the proposer stalled the round for ever: its cells reported to a backup, and the others to the proposer. No seed had shown it, since the simulator heals all links among its quorum. | A leader answers a directive on its route (report-tree.md). |
| A peer that lost its network while it waited pinged every candidate of a role, that is, the whole fleet: 8,800 messages a second at 40,000 peers. | A role has at most 128 fallback candidates. Sources of labels change every 2 minutes. |
| Run lengths let a frame of 31 KB decode to 400 MiB of peer sets. | A limit for each frame. |
| An uplink for an unregistered index made the registry depend on restarts. | The proposer and the acceptors refuse it. |
| A promise with a malformed log stopped the proposer's process. | It closes the connection. |
| The first `/metrics` request stopped a peer that had no free file descriptor. | It answers 503. |
| With forwarders, each directive arrived twice. | The second copy is sent only on an unusual route. |
