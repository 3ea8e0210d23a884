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

## What remains

Two vectors can both be uploaded, each while neither is admitted, with a lost disk between them. If every holder that logged the admitted one is then lost,
the other can be recovered, although a later request for it got 409. Its first request got 202. The simulator exempts only a vector that was first
submitted before its voter had any acknowledgement.

## Test

`test_refused_vector_is_not_recovered_from_holders_without_the_log`, and the simulator's `refusal` check.

## A second order of events

Found by reading, and not reproduced: a voter saves a second vector after an abort, a checkpoint recovers the first, and the second gets 409. Another abort
then releases the first, and the voter submits the saved one by itself. A listed voter now answers 202 for the vector that it has saved, until the round is final.
