# operator-10, pages-7: lists of absent peers named the wrong ones

## Found

The testers of the operator's tools and of the pages, both models. `--absent-rounds` listed a phone that had returned from its expiry and voted. The dashboard listed non-voting servers as missing.

## Cause

`first_round` counted joins, but no returns, and the command preferred any last vote to it. `not_voted` was every peer without a vote.

## Fix

A return sets `first_round`, and an absence counts from the later of the two. `not_voted` omits the non-voting peers.

## Cost

None.

## Test

`test_absence_of_a_phone_counts_from_its_return` and `test_non_voting_server_is_not_listed_as_without_a_vote` in `tests/cli/test_intermittent.py`.
