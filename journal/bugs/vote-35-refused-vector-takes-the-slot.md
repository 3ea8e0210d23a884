# vote-35: a refused vector replaced the acknowledged one after an abort

## Found

The core tester, a model. A phone lost its disk, and its second vector got 409. While its cell's holders were down, a
repeat got 200.

## Cause

After the abort, the voter dropped the displaced vector, and then accepted any. The leader found the slot free, since
the abort's poll had excused the holders.

## Fix

A voter without a saved vote refuses every vector but the one that its own rows name as admitted in an earlier
attempt.

## Cost

If the first vector is lost with both its voter's disk and its holders, only that same vector can be submitted again
in the round. That is open as a stall: in seed 2031, with a quorum of 100% and 5 of 11 disks wiped, the round stays at 10 votes.
`test_quorum_can_include_a_voter_whose_admitted_vector_is_lost` is expected to fail.

## Why the slot is not freed

This is from reading the code; no change was run. A wiped voter learns of its admission only by submitting another vector, which is then refused.

- That vector must stay refused, since a repeated vote gets the same answer for ever. The expected failure asks for it to be counted, so it contradicts the test
  below, which has the same faults. The holders in both are only stopped, and can return with the acknowledged vector.
- A third vector could be admitted once every old holder has answered that it lacks the first. That needs a stored list of refused vectors, and a new
  message. It would give one voter two acknowledged vectors, against "the first admitted vector wins". And a client that repeats its vector, as the API
  advises, would stay refused.

A second examination, by a model, also changed nothing:

- While the holders are silent, no safe fix exists. The run in which they are lost equals, up to that moment, the one in which they return with the acknowledged vector. In the second, freeing the slot is this bug.
- Once every holder has answered or is removed, freeing it would break no promise. But it would not end the stall: a refused vector may count only if it is submitted again, and `TrainingLoop` takes `already_voted` as final.
  `VoteIdsReply` also does not say how many fragments a holder has, so it would prove the loss only if none is left.
- Two remedies were run in the simulator, with a quorum of 100% and the voter and its three holders wiped. The round became final after the first vector was submitted again, and also after the voter's removal.

## Test

`tests/simulation/test_repeated_votes.py`:
`test_refused_vector_stays_refused_while_the_acknowledged_one_is_unreachable`.
