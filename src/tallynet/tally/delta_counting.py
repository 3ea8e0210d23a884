"""Counts compressed slices without expanding them to vectors."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from tallynet.tally.delta import decode_delta
from tallynet.tally.histogram import Tally
from tallynet.tally.reference import ClassRanking
from tallynet.tally.vector import ABSTAIN, Vector, compute_lengths, find_run_boundaries, split_range

# The arrays of a larger batch cost more in page faults and cache misses than the calls they save.
_BATCH_BYTES = 24_000
_BATCH_PROBE_COUNT = 2**18


def count_deltas(
    messages: Sequence[bytes], labels: Vector, start: int, ranking: ClassRanking
) -> Tally:
    """Return the tally of the slices whose bodies are `messages`, and whose labels are `labels`."""
    row_count, order = len(labels), ranking.sort_probes(labels)
    # A vote has the key `row * class_count + class`, an unsigned integer of 32 or 64 bits.
    key_type = np.min_scalar_type(max(row_count * ranking.class_count, 2**16))
    row_keys = np.arange(row_count + 1, dtype=key_type) * ranking.class_count
    sorted_row_keys = row_keys.take(order)
    match_counts, key_arrays = np.full(row_count, len(messages)), []
    byte_count, probe_count = sum(map(len, messages)), len(messages) * row_count
    batch_count = 1 + max(byte_count // _BATCH_BYTES, probe_count // _BATCH_PROBE_COUNT)
    for first, last in pairwise(split_range(0, len(messages), min(batch_count, len(messages)))):
        boundaries = np.arange(last - first + 1) * row_count
        is_changed, indices, classes = decode_delta(messages[first:last], boundaries, ranking)
        is_changed[indices] = True  # So far it held only the abstentions.
        match_counts -= is_changed.reshape(-1, row_count).sum(0, np.min_scalar_type(last - first))
        key_arrays.append(np.tile(sorted_row_keys, last - first).take(indices))
        key_arrays[-1] += classes.view(np.uint32)

    # The matches of a row are one key, whose count is corrected below.
    matches = ((match_counts > 0) & (labels.take(order) != ABSTAIN)).nonzero()[0]
    match_keys = sorted_row_keys.take(matches) + labels.take(order.take(matches)).view(np.uint32)
    keys = np.concatenate([match_keys, *key_arrays])
    keys.sort()
    runs = find_run_boundaries(keys)
    keys, counts = keys.take(runs[:-1]), compute_lengths(runs).astype(np.int32)
    counts[keys.searchsorted(match_keys)] += match_counts.take(matches) - 1
    row_offsets = keys.searchsorted(row_keys)
    keys -= keys // ranking.class_count * ranking.class_count
    return Tally(
        start, start + row_count, len(messages), row_offsets, keys.astype(np.int32), counts
    )
