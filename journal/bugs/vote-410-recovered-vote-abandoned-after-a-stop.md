# vote-410: an acknowledged vote was abandoned because its holder had stopped

## Found

By `test_only_holder_stops_during_the_fold`, after an unrelated change of timing. The last release does not have the bug.

## Cause

A vote was recovered in place, and its only holder stopped before a sum had it. The next abort named the vote as *abandoned*, as it did each vote that had
been recovered once. The holder returned with its disk, but the vote was never counted. Meanwhile `first_missing_round` was null, since only one of the
released cell's three holders was silent.

## Fix

The rule exists to end a loop of recoveries and aborts: the poll shows a vote that no executor can rebuild. That is proven only if the poll reaches each holder
that was silent. Otherwise the vote is abandoned after its third recovery, since its fragments may be corrupt while another holder has failed for good.

The open round is missing while any holder of a released vote that the chain had listed is silent.

Seed 3679 then showed a second path: a vote counted as corrupt if its voter was the only silent source, although that voter was also one of its two holders. A silent holder now always counts as one.

That fix covered only the first loss of a vote. Transcribing the rule into `ledger.pml` showed the same exception in the test for a futile recovery: a recovered vote was abandoned if its
voter was a holder and had stopped. Such a voter submits its vote again when it returns, so no run had shown it. Both tests now share one function.

## Test

`test_only_holder_stops_during_the_fold` with `is_recovered`, and `test_vote_is_not_abandoned_while_a_stopped_holder_may_have_it`, and
`test_recovered_vote_is_not_abandoned_while_its_voter_is_a_stopped_holder`. The model has both mistakes as switches.

## Not covered

Three stops of the same holder, each between a recovery and its sum, still lose a vote that had no margin.
