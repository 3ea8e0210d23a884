# ret-19: removing 160 of 170 servers made tallies unreadable

## Found

The tester of large networks, a model. With no fault, tallies answered 503, and the handover did not finish.

## Cause

A search for repaired fragments asked today's ring, 64 leaving peers and the 64 lowest indices. With 160 leaving, most repairers
of an earlier handover were none of those. The directed test below fails with that search, which confirms the tester's guess.

## Fix

A search asks every leaving server, and the 1,020 others with the lowest indices, reachable or not. In a larger network it first asks
the peers that the ring assigns. The search for labels does the same. The search for a final round's closed set no longer tries
removed peers and phones before the repairers.

## Cost

A search that fails asks more peers. One that succeeds ends as early as before.

## Test

`test_handover_finds_fragments_on_more_than_64_leaving_servers`.
