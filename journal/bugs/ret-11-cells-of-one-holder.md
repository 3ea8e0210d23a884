# ret-11: one replaced disk lost a tally with small cells

## Found

The project's own records: a generator of scenarios had been changed to avoid cells of under 3 holders. `--holders-per-cell` 1 or 2
gave cells of one holder.

## Cause

The number of cells was rounded with no lower limit on their size.

## Fix

A decision now has a `placement_version`. Version 1 makes no cell of under 3 holders while 3 servers are reachable. Old decisions
have version 0, so their layouts stay. The first decision after an upgrade replaces a placement with smaller cells, and repair gives
each old cell of one holder a second copy.

## Cost

One byte in a decision. With a setting of 1 to 3, some networks have fewer, larger cells.

## Test

`tests/simulation/test_small_cells.py`, which also runs the maintenance scenario with settings of 1 to 4; `test_round_with_cells_of_one_holder_gets_a_second_copy`, and the stored networks of
`tests/formats/`. Two tests that need cells of one holder now propose version 0, and are otherwise unchanged.

## Options

Refusing the setting in `cluster init` would have broken commands that worked, and left existing networks as they were.
