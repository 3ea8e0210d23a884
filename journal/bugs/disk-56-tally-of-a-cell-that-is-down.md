# disk-56: no tally was readable while all holders of a cell were down

## Found

The tester of the operator's tools, a model. Five of six servers in two cells were down, and every voter ran. Tally reads answered 503
until the next round.

## Cause

Another server may fetch a cell's votes only after a decision has listed its holders as unreachable. An idle network makes no decision.

## Fix

A peer whose read reaches no executor of a cell sends `InputLost` with `is_final`. If the proposer's polls miss the same servers, it aborts
the attempt, unless the round has enough votes. The successors then [ask the voters](ret-54-tally-lost-although-voters-have-it.md).
The reports end with that decision, so a tally that stays unavailable causes no second abort.

Rejected: permanent successors, which need no abort. They could read another cell's votes at any time.

## Cost

One more field, and one abort for such an outage if a tally is read during it. A reader that alone misses those servers causes
polls for as long as it reads. Without a quorum there is no decision, and the read still answers 503.

## Test

The last three tests of `tests/simulation/test_votes_from_voters.py`. The tester's script passes on real processes.
