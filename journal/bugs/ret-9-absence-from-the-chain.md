# ret-9: replacing disks by the manual lost recreated fragments

## Found

The storage tester, a model. Three of ten peers had failed, and the others had recreated their fragments. Each wiped peer then
reported null without those fragments, and two tallies were lost.

## Cause

Each process timed the absence of a holder from its own start. For 10 minutes it knew of no share as a repairer.

## Fix

`RecentReachability` derives absence from the decisions: a peer is gone once the last decision that lists it is 10 minutes older
than the newest. Time advances by the differences of the proposers' clocks, and never backward. A decision of release 0.1.0 has no
time, and counts as the whole delay. The second fragments that a substitute got during the voting are no longer relied on; see
[ret-10](ret-10-round-from-an-outage.md).

## Cost

Where rounds are over 10 minutes apart, one decision without a holder starts its repair. An idle network starts none until its next decision.

## Test

`test_wiped_repairer_restores_the_fragments_of_holders_that_are_long_absent`; `test_brief_absence_moves_no_fragment_of_an_earlier_round`
checks the other side.

## Options

Counting from the first decision that omits a peer would delay repair by a whole round, which is hours with sleeping phones. Comparing
with the local clock would let a repairer and its sources disagree on who may read a vote.
