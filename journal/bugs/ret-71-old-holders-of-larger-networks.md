# ret-71: nobody waited for the old holders of several cells, or of a large one

## Found

The developer of ret-53, a model, named the limit. In the simulator, joins aborted an attempt, and the holders of a sleeping phone's vote
stopped before the carry-over. With 4 cells, or one of 17 holders, the status became null on all running peers.

## Cause

Every new holder polled every old one, so the poll was limited to one small cell. A server also ignored the votes in its logs whose voters
had moved to another cell.

## Fix

One new cell monitors each old cell (`carry_confirmations.py`). Only its leader polls the old holders, which name their unsettled voters,
and asks those voters' leaders. The other holders ask that leader, and so does an old holder about its own logs. The requests grow linearly,
and a leader's fan-in depends on the cell size, so both limits are gone.

Cost: as in ret-53, now at any size: the round stays missing while over half of an old cell's holders are silent.

## Test

`tests/simulation/test_carry_confirmations.py`: `test_old_holders_stop_during_the_carry_over_of_a_larger_network`.
