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
