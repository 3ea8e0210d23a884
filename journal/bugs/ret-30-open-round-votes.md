# ret-30: a handover ignored the acknowledged votes of the open round

## Found

A lead of the testers, models, which a directed simulation confirmed while ret-1 was fixed. The only server held the vote
of a sleeping phone, and was removed before its successor had carried that vote over. The core tester, a model, showed
it independently on real processes, with no fault: 4 of 6 servers on thin links were removed 7 s into the carry-over.

## Cause

The handover covered final rounds only.

## Fix

A cell leader states in the poll whether each voter is admitted in this attempt, or proven to have no earlier vote. Until
all do, no abort removes a server. A `Final` ends the question. If a silent holder may hide a vote, `submit` says so.

## Cost

In a round with votes, the second decision of a removal waits for the carry-over, about 8 s more.

## Test

`tests/simulation/test_removals.py`: `test_acknowledged_vote_of_a_sleeping_phone_survives_the_replacement_of_its_holder`.
