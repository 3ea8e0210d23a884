# vote-280: a vector that got 409 was counted

## Found

By both independent checks, on real processes, within minutes of the recovery in place. The last release does not have the bug.

## Cause

A voter got 200 for one vector, lost its disk, and sent another, which got `already_voted`. Deleting the carry-over had also deleted `SlotFree`, the
leader's permission to upload, so the second vector was already on the holders. After an abort, the only reachable holders had no log, and the recovery
took the vector of which they had more fragments.

The redesign had noticed this, and weakened the manual to "`already_voted` holds for its attempt", with a matching exemption in the simulator. That was
the mistake: the API promises that a 409 has no effect. The directed test still passed, because with the new quorum its five servers aborted before the first 200.

## Options

| option | verdict |
| --- | --- |
| Answer 202 until the round is final | Exact, but a restarted learner with another vector would wait for a whole round. |
| Recover only votes that some log names | It drops acknowledged votes that can be rebuilt. |
| **Upload only after `SlotFree`, as before** | One round trip, and only for a process that started during the round. |

## Two vectors that were pending together

Two vectors X and Y can both be uploaded, each while neither is admitted, with a lost disk between them. If X is admitted, and every holder that logged it is then lost, Y can be recovered.
The manual said that Y's first request got 202. That was wrong for a request that waits: it got 409 as soon as X was admitted, after its upload. So a request with a 409 could have an effect.

The process that has uploaded a vector now answers 202 for it until the round is decided. `test_uploaded_vector_is_not_refused_before_its_round_is_final` fails without that.

## A 409 from a later process

That left a 409 from a *later* process, for a vector that an earlier request, which got 202 or no answer, gets counted. The survivors have Y's fragments and no log, and the
same disks result if Y was acknowledged and the holders of its log entry were lost. We first concluded that one of three must go, and that each harms a commoner case than it fixes:

| give up | cost |
| --- | --- |
| The recovery of votes that no reachable log names | Acknowledged votes that can be rebuilt are dropped. With scarce holders, the margin depends on them. |
| The prompt 409 of a peer that has lost its disk | Every restarted learner with another vector waits for a whole round. |
| Uploads after a lost disk, while holders that could rebuild a vote are silent | That voter cannot vote during a partition, even if the quorum needs it. |

The wrong premise was that the later process cannot tell Y from a vector that was never uploaded. Its disk cannot, but the holders can. So only the prompt 409 *while a holder is silent* must go.

| option | verdict |
| --- | --- |
| 202 until the round is final, in every process that started during the round | Exact, but a round opens as its predecessor ends, so that is every restarted peer, and each that starts late in round 1. |
| Trust a disk that is proven current | An upload does not wait for the fsync of its vote, so `kill -9` can lose the record. Waiting would slow every round. |
| The leader remembers each `SlotFree` | It must then be an entry of the log, and survive checkpoints and aborts. |
| **Ask the holders, only when about to refuse** (`roles/voter/sent_vectors.py`) | No message in a normal round. One round trip for a second vector. |

The process asks the holders of each height that began before it and whose votes a recovery can still use. Meanwhile it answers 503, which claims nothing. If one has the vector, or is silent for 4 s, the answer is 202 until the round is final.
A vector that no holder has gets 409, even if a lost disk had it, or it was saved while its slot was unknown: it is never submitted again, so nothing can count it. The simulator's exemption for peers is gone.

`test_vector_that_a_recovery_counts_was_never_refused` is the whole order of events; it got 409 and then counted that vector. Two older tests had asserted that 409.

## Phones

A phone had the same gap, and a gateway can also still have its earlier vector pending. A phone that started during the round now sends an *inquiry* before it refuses a vector, and its gateway asks the holders and the listed servers
(`roles/gateway/vector_search.py`). The simulator has no exemption left. The tests are `test_wiped_phone_does_not_refuse_a_vector_that_*`.

`test_refused_vector_is_not_recovered_from_holders_without_the_log` had passed only because of the gateway that its phone chose at random. With another one it found a second gap: a candidate for the leader's role requested a phone's upload before it had
adopted the log that admits the first vector. That request now waits for the log, as `SlotFree` does.
Its sibling found a third: a gateway kept a stopped phone's second vector across an abort, and had it admitted before the acknowledged one was recovered. A pending vote now ends with its attempt.

## Test

`test_refused_vector_is_not_recovered_from_holders_without_the_log`, and the simulator's `refusal` check.

## A second order of events

Found by reading: a voter saves a second vector after an abort, a checkpoint recovers the first, and the second gets 409. Another abort
then releases the first, and the voter submits the saved one by itself. A listed voter now answers 202 for the vector that it has saved, until the round is final.
`test_saved_vector_is_not_refused_while_an_abort_can_release_the_listed_one` forces that order, with and without a restart, and fails without the rule.
