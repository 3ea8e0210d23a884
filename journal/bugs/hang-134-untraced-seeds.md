# hang-134: three seeds missed the simulator's limits for progress

A search of new seeds found them, and a developer, a model, traced them. They had three causes, each with its own fix and test.

| seed | failure | cause |
| --- | --- | --- |
| 1503344 | With partial links outside a bare quorum, one cell was still closing after 600 s. | [hang-140](hang-140-phone-hides-unreachable-cell.md) |
| 1503321 | 9 aborts in 256 s; the limit is 8. | [hang-141](hang-141-result-proposed-in-superseded-ballot.md) |
| 1503253 | After 230 s, round 4 had 2 of its 4 confirmations. | [hang-142](hang-142-simulated-wipe-lost-contacts.md), in the simulator |

None was a regression. The seeds pass on fa3cc59, where they run differently, but the directed test of each cause fails there too.
All three are in `FAILED_SEEDS` of `tests/simulation/test_seeds.py`.
