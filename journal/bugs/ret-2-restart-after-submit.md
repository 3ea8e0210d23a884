# ret-2: a reboot after `submit` skipped the handover

## Found

The membership tester, a model. The server was down at the next decision, was removed at once, and every tally was lost.

## Cause

Only servers that were reachable at the decision became leaving.

## Fix

Every server becomes leaving first, whether it runs or not. The others then recreate its share from what they can reach,
and so find out whether anything depends on it.

## Cost

Removing a dead server takes two decisions instead of one, and the repair of its share between them.

## Test

`tests/simulation/test_removals.py`: `test_server_that_is_down_at_the_first_decision_still_hands_over` and
`test_dead_servers_on_which_nothing_depends_need_no_confirmation`.

## Options and wrong guesses

Computing from the chain alone that a dead server is dispensable was rejected. It needs every retained layout at the
proposer, and shows what peers should have, not what they have.
