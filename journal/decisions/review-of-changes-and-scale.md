# The review of live changes and of the scaled gateways

A model that had written none of it reviewed the mechanisms that are new since `06c7ddb3`. For each, it took the promises of the manual, read the code behind them, and tried the orders of events that looked able to break one.
The [handshake](noise-handshake.md#review-against-revision-34) and the [changed fault tests](ported-fault-tests.md#the-third-review-06c7ddb3-to-7f9a19a3) have their own records.

## Found and fixed

| bug | what was wrong |
| --- | --- |
| [api-600](../bugs/api-600-wiped-phone-reports-no-vote.md), reported earlier | A wiped phone reported no vote after the signers of its receipt had restarted. |
| [api-610](../bugs/api-610-phone-used-outdated-settings.md) | A running phone reported an old, higher minimum of votes, on which a keyboard's privacy relies. After a return to the first task, it refused valid rows of a tally. |
| [ops-610](../bugs/ops-610-server-list-ignored-unrecorded-orders.md) | A new server list ignored an order that no decision had recorded yet. |

The new ones were found by reading, and lie in code that the simulator does not run: the phone's HTTP API and the operator's commands. No run changed a label or a tally, or lost a vote.

## Read and tried

| mechanism | promises that were followed through the code | tried |
| --- | --- | --- |
| Task changes | A switch needs a ready quorum and a majority of the files. No vote counts under another task. Each round is read under its own task. A result's task fields are the same on every signer, for ever. A phone uses only a file that a certificate names. | 115 seeds without phones, with up to 8 orders each: 70 switched. 141 seeds **with phones**, which the generator leaves out: 120 switched. Real peers: to a second task and back. |
| Settings orders | Only a `Final` applies one. A tally's permission follows its own round's minimum. A longer retention restores nothing, and the first retained round never falls. No list promises more than the network has. A longer expiry counts no round whose rows are gone. | 134 seeds with up to 8 orders, and the generator's aborts, wipes and cuts: 223 changes. Real peers: a recovery from backups that predate a lower minimum, a shorter retention and a task switch, while two phones ran. |
| Upgrades and rollback | The version rises by one, after a complete poll that began when the cells closed. Only an authenticated always-on peer can make another exit. | Only the version orders of those seeds |
| Phones on disk, imports, `PeerSet` | The rows commit with their decision, also behind a gap, and a start restores lost ones. A batch shares no index with a join or another key. An import is safe to repeat. | 700 random pairs of sets at the bounds of chunks and of 2²⁴, against Python's sets: all operations, both encodings and the hash |
| Workers, jobs, batches | A lost or late job counts no vote twice or not at all. A closed set is applied only while no job runs. A vote's job for an old format is ignored. | 150 seeds in which a tenth of the jobs were lost and 8% took up to 6 s, with a job for every slice: 1,222 lost counts and 165 lost transcodings |
| The tunnel, `/v1/inquiry` | An intermediary can neither alter nor forge a message, and a new list voids old ones. An inquiry gets 200 only after a poll, and a denial by every source at one height. | Nothing beyond the seeds with phones |

One more seed failed, also without lost jobs: a removal exceeded its time limit ([hang-630](../bugs/hang-630-removal-waits-for-many-small-blobs.md), not fixed). No other did. They had at most 30 peers. For the seeds with phones and tasks, each phone reported the announced file as ready without downloading it, and dropped a vote that was generated for another task.

After the recovery, both orders were pending again, every peer and phone was back on the first task, and the network switched a second time once the file had been published again.

Wrong guess: that a switch which took 8 rounds on real peers had lost reports of readiness. Rounds without a pause hold the file back for 30 s, like all background work.

## Seen in the code, and fixed later

- **An inquiry can miss a vector in flight:** one that a gateway has sent to its delegate over a stalled link, or that is pending on a server which is neither listed nor a holder. To count it after the 409 takes a wiped phone, another admitted vector, and the loss of every holder that has logged that one.
- **A tunnel compares chains only hop by hop.** After a fork beyond the bounds, an intermediary that is still before the fork could pass an admission between the two chains, if both have the same list.
- **An expiry is checked under the round's own quorum.** If the same `Final` lowers the quorum, the remaining peers can need less than a majority of the earlier registry. That majority still confirms the round, and the same order a round later has the same effect.
- **A running phone can have the wrong open task for one request after a recovery**, between discarding its results and the next status. A vote that it stores then would get `wrong_task`.

Each was then forced in a simulated network, as far as its first wrong step:

| case | what the test showed | fix | test |
| --- | --- | --- | --- |
| inquiry | After the answer 200, a delayed upload was dispersed. | A holder that denies a vector ignores its upload for the rest of the height. Every upload goes to a holder, so that also covers an unlisted gateway. A delegate also reports a vector whose fragments it has only queued. | `tests/gateway/test_inquiries.py` |
| tunnel | A server signed the receipt of an admission with another chain tag. | The signed content has the source's tag, and the destination compares it. | `test_admission_of_another_chain_is_not_signed` |
| expiry | One `Final` lowered the quorum from 75% to 60%, and expired 10 of 40 peers. 18 were then a quorum. | Expiries and removals of silent peers are limited by the lowest quorum among the pending orders. | `test_round_that_lowers_the_quorum_expires_no_more_phones_than_the_new_quorum_allows` |
| open task | The phone stayed ready after it had discarded its results. | It is ready only with the [settings of its round](../bugs/api-620-old-status-stopped-a-learner.md), which it discards with them. | `test_phone_is_not_ready_with_the_settings_of_a_round_that_a_recovery_has_replaced` |

For the inquiry, refusing the vector's *fragments* was rejected: a holder that lacks its fragment of an admitted vote could then never get it. A denial is kept in memory only. A holder's restart also
ends the connection that has the delayed upload, so what remains needs an unlisted gateway that repeats it within its 10 s, in addition to the faults above.

## Not reviewed

- The Java library's half of a task change, and the keyboard's conversion of its model.
- An upgrade or a rollback on real processes, beyond the existing test; a recovery to a chain from before an upgrade, which matters only once a second format exists.
- An import of more than a few phones, a damaged `PHONES` row on a real disk, and task files of many megabytes.
- The workers' HTTP limits under load, and the changes for speed in the relays, the failure detector and the counting.
- The cost of the new fsync of api-600 for a receipt's latency.
