# ops-63: a peer with a full disk called any vote of a final round pending

## Found

A lead of the core's tester, a model. A wiped voter whose new disk was full answered 202 for a final round, even for another vector than the counted one.

## Cause

Since vote-60, the answer waits until the counted vote's id is fsynced. The route took each wait for a vote that may still be counted.

## Fix

A request for a round that was already decided has no effect. So a peer that is not ready answers 503 at the timeout, with its cause.

## Test

`tests/runtime/test_api_failures.py`: `test_wiped_peer_that_cannot_write_has_no_pending_vote_in_a_final_round`.
