# disk-6: a flipped bit in an old decision stopped the network

## Found

The storage tester, a model, damaged another old decision on each of 5 peers. All stayed at the highest gap until a second restart.

## Cause

`History` read the stored decisions only at start, and stopped at the gap.

## Fix

After each append, it also loads the stored decisions that follow from the new one.

## Cost

One lookup in the key index for each decision.

## Test

`test_peer_loads_the_decisions_behind_a_gap_that_it_has_filled`.

## Reproduction

With one server, the script waited for round 12 to be final while its phones were stopped, which min-1 prevents. It now waits
for the decision, which still only the server has, as in `test_only_server_loads_a_decision_behind_the_gap_that_no_phone_has`.
