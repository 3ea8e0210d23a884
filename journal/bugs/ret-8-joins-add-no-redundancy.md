# ret-8: joins added no redundancy to old rounds

## Found

The storage tester, a model. 4 servers grew to 10. Losing 3 of the first four, which is 30%, lost a tally while
`first_missing_round` was null everywhere.

## Cause

A round had one fragment for each of its holders for ever, although 30% of the fleet grows with the fleet.

## Fix

The assignment of [ret-7](ret-7-uneven-repairers.md) adds parity on further servers. The loss may fall entirely on the peers that
the network had then, so it is divided by the old number of cells. The erasure code already defined 255 points, so the new
fragments are those that the old encoder would have produced, and stored rounds need no conversion.

## Cost

A new server can get one fragment of each vote of the retained rounds. A cell stops at 255 fragments, of which at most 106 are needed.

## Test

`test_joins_add_redundancy_to_old_rounds`, and `test_round_of_a_small_network_survives_its_first_servers_in_a_large_one`.
