# disk-50: peers with different damaged rows waited for each other

## Found

`test_rows_damaged_on_every_peer_are_fetched_again` failed once in CI, and in 11 of 58 runs under load. Each of 3 peers had lost
other rows, so every row still had two copies. No peer became ready.

## Cause

The peer with all decisions lacked a base of its last labels. If it started first, it suspected the others, and the fix of hang-2
kept them suspected, since their gaps left them at a lower height. So it never asked them, and they waited for its labels.
A first test passed without the fix, because it left out the damaged labels of the other two, which then repaired each other.

## Fix

A peer that lacks its last labels counts no peer as lagging. It has no attempt, so it assigns no role.

## Test

`tests/simulation/test_stored_chain.py`: `test_peer_fetches_its_last_labels_from_suspected_peers_that_are_behind_it`.
