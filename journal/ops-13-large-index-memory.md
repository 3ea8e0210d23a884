# ops-13: one index near 2^20 doubled every peer's memory

## Found

The leads tester, a model. After `keys add --capacity 1000000`, the operator's next device cost every peer over 50 MiB,
while the help said one bit for each index.

## Cause

The registry and the placement are arrays that are indexed by peer, so their size follows the highest index.

## Fix

One key can reserve at most 131,072 indices, twice the largest roster, and the help states the cost of about 55 bytes
for each index.

## Cost

A larger capacity needs several keys, which together still cost that memory.

## Test

`tests/cli/test_command_effects.py`: `test_capacity_that_would_cost_every_peer_its_memory_is_refused`.

## Attempts and wrong guesses

Dense arrays would need a mapping from index to position throughout the placement, which is part of the disk format.

## Reproduction

The script's capacity of 1,000,000 is now refused, so it uses the largest that is accepted. A peer then grows by 8 MiB, against
the same limit of 30; the script does not cover several keys.
