# vote-702: a paused gateway cost a running phone its timely vote

## Found

The new rule of inclusion in `benchmarks/fault_check`, on the stored history of an earlier build. A phone voted before the quorum while two servers were paused, and the round timed out without it.

## Cause

The phone gives up a vote's request after 15 s. Its presence had moved to another gateway, which reported it as running but not as uploading, so the straggler timeout applied.

## Fix

At the timeout, the proposer pings each gateway that has reported a missing phone in the last 30 s. The phones of one that does not answer count as uploading while they are running.

## Cost

One round trip in a round that times out on a running phone, and up to 30 s if that phone's gateway has just failed.

## Test

`tests/simulation/test_closing.py::test_timely_vote_outlasts_a_pause_of_its_gateway`.
