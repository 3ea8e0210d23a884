# Standbys and hedges in place of timeouts

## Problem

In `live_fleet`, 8% of the peers restart or lose their signal in each round. Each lost delegate, task
executor or relay cost a 6 s timeout, and the timeouts followed each other: 10 s against 2.8 s without
faults. The cell leader moved 24 V without any fault.
