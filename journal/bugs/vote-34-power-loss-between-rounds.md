# vote-34: a leader's power loss between rounds excluded the running phones

## Found

The core tester, a model. The round closed 2 s into a straggler timeout of 30 s.

## Cause

The fix of vote-4 gave voters 16 s from the leader's start, and only in its first attempt. They check their connection
only once they hear of a vote.

## Fix

A restarted leader also counts those 16 s from the first vote of each attempt, for the voters that it has never heard.

## Cost

With such a voter, a round lasts at least 16 s, within the straggler timeout.

## Test

`tests/simulation/test_running_voters.py`: `test_leader_that_returns_from_a_power_loss_waits_for_an_idle_voter[60]`.
