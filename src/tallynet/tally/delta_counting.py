"""Counts compressed slices without expanding them to vectors."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from tallynet.tally.delta import decode_delta
from tallynet.tally.histogram import Tally
from tallynet.tally.reference import ClassRanking
from tallynet.tally.vector import (
    ABSTAIN,
    Integers,
    Vector,
    compute_lengths,
    find_run_boundaries,
    split_range,
)

# The arrays of a larger batch cost more in page faults and cache misses than the calls they save.
_BATCH_BYTES = 24_000
_BATCH_PROBE_COUNT = 2**18
# So many batches reuse each other's memory, and are faster at twice the size.
_MIN_DOUBLED_BATCH_COUNT = 16


class SliceBuffer:
    """Decoded slices that wait to be counted by one sort.

    A vote for its probe's reference label only raises a counter. Any other is the key
    `row * class_count + class`, an unsigned integer of 32 or 64 bits.
    """

    def __init__(self, labels: Vector, start: int, ranking: ClassRanking) -> None:
        self.start, self.stop = start, start + len(labels)
        self.voter_count = self.key_count = 0
        self._labels = labels
        self._ranking = ranking
        self._order = ranking.sort_probes(labels)
        key_type = np.min_scalar_type(max(len(labels) * ranking.class_count, 2**16))
        self._row_keys = np.arange(len(labels) + 1, dtype=key_type) * ranking.class_count
        self._sorted_row_keys = self._row_keys.take(self._order)
        self._match_counts = np.zeros(len(labels), np.int32)  # in `_order`
        self._key_arrays: list[Integers] = []

    def add_slices(self, messages: Sequence[bytes], matrix: Vector) -> None:
        """Add the bodies of delta slices and the rows of `matrix`, or none after a DecodeError."""
        row_count, key_arrays = len(self._labels), []
        match_counts = self._match_counts + len(messages)
        byte_count, probe_count = sum(map(len, messages)), len(messages) * row_count
        batch_count = 1 + max(byte_count // _BATCH_BYTES, probe_count // _BATCH_PROBE_COUNT)
        if batch_count >= _MIN_DOUBLED_BATCH_COUNT:
            batch_count //= 2
        bounds = split_range(0, len(messages), min(batch_count, len(messages))) if messages else []
        for first, last in pairwise(bounds):
            boundaries = np.arange(last - first + 1) * row_count
            delta = decode_delta(messages[first:last], boundaries, self._ranking)
            is_changed, indices, classes = delta
            is_changed[indices] = True  # So far it held only the abstentions.
            changes = is_changed.view(np.uint8).reshape(-1, row_count)
            match_counts -= changes.sum(0, np.min_scalar_type(last - first))
            key_arrays.append(np.tile(self._sorted_row_keys, last - first).take(indices))
            key_arrays[-1] += classes.view(np.uint32)
        if len(matrix):
            key_arrays.append((self._row_keys[:-1] + matrix.view(np.uint32))[matrix != ABSTAIN])
        self._match_counts = match_counts
        self._key_arrays += key_arrays
        self.voter_count += len(messages) + len(matrix)
        self.key_count += sum(map(len, key_arrays))

    def take_tally(self) -> Tally:
        """Return the tally of the slices so far, and empty the buffer."""
        match_counts, class_count = np.empty_like(self._match_counts), self._ranking.class_count
        match_counts[self._order] = self._match_counts
        # The matches of a row are one key, whose count is corrected below.
        rows = ((match_counts > 0) & (self._labels != ABSTAIN)).nonzero()[0]
        match_keys = self._row_keys.take(rows) + self._labels.take(rows).view(np.uint32)
        keys = np.concatenate([match_keys, *self._key_arrays])
        voter_count, self.voter_count, self.key_count, self._key_arrays = self.voter_count, 0, 0, []
        self._match_counts.fill(0)
        keys.sort()
        runs = find_run_boundaries(keys)
        keys, counts = keys.take(runs[:-1]), compute_lengths(runs).astype(np.int32)
        counts[keys.searchsorted(match_keys)] += match_counts.take(rows) - 1
        row_offsets = keys.searchsorted(self._row_keys)
        keys -= keys // class_count * class_count
        return Tally(self.start, self.stop, voter_count, row_offsets, keys.astype(np.int32), counts)
