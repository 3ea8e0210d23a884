# hang-134: three seeds miss the simulator's limits for progress

A search of new seeds found them. None is traced or fixed, and they may have three causes. Any change of a message's size changes a
seed's run, so the first failing commit need not be the cause.

| seed | failure | first seen |
| --- | --- | --- |
| 1503253 | After 230 s, round 4 has 2 of its 4 confirmations. | ebabf55; its parent passes |
| 1503321 | 9 aborts in 256 s; the limit is 8. | 110daaa; 8f37d79 passes |
| 1503344 | With partial links outside a bare quorum, one cell is still closing after 600 s. | 110daaa; 8f37d79 passes |

`test_open_seed_violates_nothing` in `tests/simulation/test_seeds.py` is expected to fail for each.
