# ops-13: one index near 2^20 doubled every peer's memory

## Found

The leads tester, a model. After `keys add --capacity 1000000`, the operator's next device cost every peer over 50 MiB,
while the help said one bit for each index.

## Cause

The arrays of the registry, the placement and the layout were indexed by peer, so their size followed the highest index.

## Fix

They are indexed by *ordinal*, the number of registered peers with a lower index. Ordinals keep the order of the indices, and the hash that
ranks a peer is still that of its index, so no layout changes. Code outside the placement uses the set `servers` in place of a mask.

| growth of a peer's resident memory, one run each | before | after |
| --- | --- | --- |
| the original script: one key of 1,000,000, and a phone joins | over 50 MiB | 3 to 4 MiB |
| 8 keys of 125,000, and a phone and a server join | 72 to 102 MiB | 9 to 14 MiB |

## Cost

Once an index is unused, the lookup of a higher one is a binary search. Its time was not measured.

What still follows the highest index: a set of peers has one bit for each, up to 128 KiB, and some temporary arrays have an element. The largest are
those of a decision's uplink rates, whose format has one byte for each index: they peak at 13 MB, and are not kept.

## Test

`tests/protocol/test_layout.py`: `test_no_array_has_elements_for_unused_indices`, and `test_layout_with_unused_indices_is_unchanged`, whose
digest is from the code before the fix. Both versions also gave equal layouts, delegates and tally parts for 600 random registries with
unused indices, joins, removals and corrected rates.

## Attempts and wrong guesses

The first fix limited a key to 131,072 indices, and the script was reduced to that. A second reader, a model, rejected it: 8 keys reached
the old cost. That limit is removed. Its reason was a wrong guess, that dense arrays would change the disk format.
