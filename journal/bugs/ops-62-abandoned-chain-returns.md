# ops-62: phones gave an abandoned chain to a server with a new disk

## Found

The tester of the operator's tools, a model. After `cluster recover --lost` of 2 of 3 servers, and two joins, phones with the abandoned chain
woke and reported `isolated`. The old server's next disk fetched their chain, and reported `no_quorum`. Its remedy, a second recovery, forked the network.

## Cause

- An empty disk conflicts with no chain, and followed the first peer that showed a higher height.
- `diverged` counted only conflicting peers against the quorum. The lost servers never conflict.
- A conflict with a server that only the other chain had registered was ignored, and no poll of a recovery reaches such a server.

## Fix

- A wiped peer fetches from a phone only once every other server has answered or is suspected. One answer was too few: that server
  can be wiped or removed too. Marking the phones as diverged would not
  suffice: one that wakes beside the empty disk knows of no conflict.
- A peer without a quorum is also `diverged` if the conflicting servers are at least as many as the holders that it still reaches. A conflicting
  phone does not count, so it cannot make a server in an outage discard its disk. In a tie both sides report it, since neither can know which is right.
- Conflicts with contacts are listed, and refuse a recovery while those servers answer.

## Cost, and what is open

Since [trust-1](trust-1-one-phone-forges-a-round.md), a server fetches from an intermittent phone only during a recovery. The rest holds for always-on phones.

A wiped server that reaches no other server fetches from such a phone only after their timeouts. It can then still get an abandoned chain:
phones may have the last copy, and it sees the same in both cases. It reports the conflict once the other servers answer. Only discarding
its database by itself would end that without the operator. That was not built: a server would delete data on the word of another chain.

## Test

`tests/simulation/test_divergence.py`: `test_wiped_server_fetches_the_chain_of_a_server_although_a_phone_calls_first`,
`test_answer_of_another_wiped_server_does_not_make_a_phone_the_source`,
`test_phone_is_diverged_if_the_other_servers_of_its_chain_are_dead` and `test_conflict_with_unregistered_servers_is_reported_and_prevents_a_recovery`.

## Second fix

A peer whose disk was empty, and whose chain no quorum has confirmed since, now does what the manual said: once it is `diverged`, it moves its database to
`damaged-N/` and starts again. Such a disk has only what other peers have sent it, and its peer counts as wiped already, so no data is deleted on another
chain's word. It does that once in each process; between two running chains it would otherwise loop, and hide `diverged` from the operator.

| option | why not |
| --- | --- |
| Any peer that verifies the other chain's signed recovery order moves its `state/` aside | An order names no chain, and can be signed and never used. It needs a message across chains, and a phone would drop the last copy of final rounds. |
| A wiped server never follows a phone while a server is silent | The phones may have the last copy, and the silent servers may be dead. |

The simulator's peers do not restart themselves, so the expected failure became `test_only_a_disk_that_has_fetched_its_whole_chain_is_discarded_for_another_chain`,
and `test_server_with_a_new_disk_leaves_the_abandoned_chain_of_a_phone` on real peers.

Since [trust-1](trust-1-one-phone-forges-a-round.md), a server follows an intermittent phone only during a recovery, so both tests order one.

## Third fix

[A review of ported tests](../decisions/ported-fault-tests.md) found that the simulator reports `one_decision` if the wiped server is cut off for 30 s with a diverged outbound-only peer.
It is this bug. `c73fe01` has the same case as a strict expected failure. The second fix only repaired it afterwards, and the later rule for intermittent phones hid it, since the test's phone was one.
The server is not ready on that chain, and serves no labels. But it reports the chain's last round in its status and gives the chain to other wiped peers, and peers that
joined only that chain could have made it a quorum.

A suspicion no longer counts as an answer. While a server is unheard, a wiped peer follows an outbound-only peer only in three cases:

| case | why it is needed, and safe |
| --- | --- |
| A quorum has confirmed its chain | Any other chain then conflicts with its own. |
| Most acceptors of its registry are ahead, and the source has their most common height and hash | Progress without a server's disk needs such a majority anyway. A recovery leaves at most 40% behind, apart from peers that must never run again. |
| The operator runs `cluster recover` | The outbound-only peers may have the last copy. The command fetches first, so that it names the right last round. If that chain was abandoned, the second fix applies. |

Counting senders that the genesis lacks was rejected: the abandoned chain may have registered them. So a fleet whose outbound-only majority joined later needs the operator, once every
server is wiped or silent. A first version fetched only during the order itself. The command then told the operator that the last final round was 0.

The 30 s are back in `test_wiped_server_fetches_the_chain…`, and `test_answer_of_another_wiped_server…` has them too. Both fail without the fix.
`test_wiped_servers_follow_a_majority_of_outbound_only_peers` covers the second case.
