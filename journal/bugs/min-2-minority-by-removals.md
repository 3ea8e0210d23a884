# min-2: after a removal, a cut-off minority finalized round after round

## Found

The project's records. 3 of 15 peers removed the 10 phones on the other side, and then finalized rounds with 3 votes.

## Cause

A removal was checked only against the quorum of the acceptors.

## Fix

With intermittent peers, the removal of silent ones is refused if half or fewer of the fleet would then be a quorum of
votes, unless the reachable acceptors are themselves a majority. The fleet includes the silent peers that were removed
since the last final round opened, so small batches do not add up. `--confirm-loss` overrides it.

## Cost

Removing about a sixth of a sleeping fleet or more within two rounds needs the confirmation, even if those phones are
really gone.

## Test

`tests/simulation/test_removals.py`: `test_minority_does_not_become_a_quorum_by_removals` and
`test_phones_that_are_gone_are_removed_with_a_confirmation`. `tests/cli/test_removals.py`:
`test_removal_of_most_phones_needs_a_confirmation`.

## Options and wrong guesses

Counting from the decision of the last final round is too weak: that round can rest on votes from before the cut, which
would allow a second sixth.
