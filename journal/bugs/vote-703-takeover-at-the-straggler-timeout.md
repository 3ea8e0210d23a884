# vote-703: a takeover at the straggler timeout lost a timely vote

## Found

By reading, while listing the facts that closing a round depends on.

## Cause

After the timeout, a cell waits only for the votes that were announced in time. A new leader, and every leader of a new height, had heard no announcement, and closed at once.

## Fix

The timeout ends no earlier than 10 s after a proposer has begun its own wait, and a new leader awaits its running voters for 10 s after its takeover. Both are capped by the straggler timeout.

## Cost

Up to 10 s after a takeover or a checkpoint near the timeout, and only if a running voter has not voted.

## Test

`tests/simulation/test_closing.py::test_new_leader_waits_for_a_vote_that_only_its_predecessor_has_heard_of`.
