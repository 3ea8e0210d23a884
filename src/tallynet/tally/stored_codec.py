"""Compression of the tallies that are stored. It needs no labels, so a payload outlives them.

Probes with similar contexts have similar rows. So the rows are ordered by their most frequent
classes, and an entry has the key `class * row_count + position`. A *run* is a maximal sequence of
consecutive keys, in which each count is predicted by the one before it.

A payload is one message of entropy.py with these streams:

1. the row at each position;
2. the gap before each run;
3. and 4. the length of each run, minus 1;
5. and 6. the first count of each run, minus 1;
7. and 8. for each other entry, the difference d from the previous count: 2d - 1 if d > 0, else -2d.

A pair of streams is a sparse sequence: the gaps of the indices of its nonzero values, and those
values minus 1. The voter count and the range are not in the payload. Any order of the rows decodes.
See journal/decisions/stored-encoding.md.
"""

import numpy as np

from tallynet.tally.entropy import (
    Stream,
    accumulate_gaps,
    compute_gaps,
    decode_streams,
    encode_streams,
)
from tallynet.tally.histogram import Tally
from tallynet.tally.reference import sort_indices
from tallynet.tally.vector import (
    DecodeError,
    IntegerArray,
    Integers,
    cast_indices,
    check_limit,
    compute_boundaries,
    compute_lengths,
)

_STREAM_COUNT = 8
_SORTED_CLASS_COUNT = 3  # of each row; further ones gain under 1%


def encode_stored_tally(tally: Tally) -> bytes:
    order = _order_rows(tally)
    positions = np.empty(len(order), np.int64)
    positions[order] = np.arange(len(order))
    keys = tally.classes.astype(np.int64) * len(order) + positions.repeat(tally.row_lengths)
    entry_order = sort_indices(keys, int(keys.max(initial=0)) + 1)
    gaps = compute_gaps(*_build_stream(keys.take(entry_order)), 0)
    counts = tally.counts.take(entry_order).astype(np.int64)
    is_first = gaps > 0
    is_first[:1] = True
    differences = np.diff(counts)[~is_first[1:]]
    streams = [
        order,
        gaps[is_first],
        *_split_sparse(np.diff(is_first.nonzero()[0], append=len(keys)) - 1),
        *_split_sparse(counts[is_first] - 1),
        *_split_sparse(2 * np.abs(differences) - (differences > 0)),
    ]
    return encode_streams(list(map(_build_stream, streams)))[0]


def decode_stored_tally(
    payload: bytes, start: int, stop: int, voter_count: int, class_count: int
) -> Tally:
    """Invert `encode_stored_tally`. No row of the result exceeds `voter_count`."""
    row_count = stop - start
    order, run_gaps, *sparse = (item.values for item in decode_streams([payload], _STREAM_COUNT))
    if not np.array_equal(np.sort(order), np.arange(row_count)):
        raise DecodeError(f"the order of the rows is no permutation of {row_count} rows")
    entry_limit = row_count * min(voter_count, class_count)
    lengths = cast_indices(_join_sparse(sparse[0], sparse[1], len(run_gaps), entry_limit) + 1)
    boundaries = compute_boundaries(lengths)
    check_limit(boundaries, entry_limit + 1)
    firsts, entry_count = boundaries[:-1], int(boundaries[-1])
    gaps, is_later = np.zeros(entry_count, np.int64), np.ones(entry_count, np.bool_)
    gaps[firsts], is_later[firsts] = run_gaps, False
    keys = accumulate_gaps(_build_stream(gaps), 0, row_count * class_count)

    codes = _join_sparse(sparse[4], sparse[5], entry_count - len(firsts), 2 * voter_count)
    counts = np.zeros(entry_count, np.int64)
    counts[is_later] = np.where(codes & 1, (codes + 1) >> 1, -(codes >> 1))
    counts = counts.cumsum()
    first_counts = _join_sparse(sparse[2], sparse[3], len(firsts), voter_count) + 1
    counts += (first_counts - counts.take(firsts)).repeat(lengths)
    if np.count_nonzero(counts < 1):
        raise DecodeError(f"a count is {counts.min()}; expected at least 1")

    classes, positions = np.divmod(keys, row_count or 1)
    rows = order.take(cast_indices(positions))
    entry_order = sort_indices(rows, row_count)
    row_offsets = rows.take(entry_order).searchsorted(np.arange(row_count + 1))
    counts = counts.take(entry_order)
    totals = compute_lengths(compute_boundaries(counts).take(row_offsets))
    if np.count_nonzero(totals > voter_count):
        raise DecodeError(f"a row has {totals.max()} votes; voter_count is {voter_count}")
    classes = classes.take(entry_order).astype(np.int32)
    return Tally(start, stop, voter_count, row_offsets, classes, counts.astype(np.int32))


def _order_rows(tally: Tally) -> IntegerArray:
    """Sort by the most frequent class, then by the next ones, and then by length."""
    lengths = tally.row_lengths
    rows = lengths.nonzero()[0]
    class_bits = int(tally.classes.max(initial=0)).bit_length()
    scores = tally.counts.astype(np.int64) << class_bits | tally.classes
    columns = np.zeros((1 + _SORTED_CLASS_COUNT, len(lengths)), np.int64)
    columns[0] = lengths
    for column in columns[:0:-1]:
        best_scores = np.maximum.reduceat(scores, tally.row_offsets[rows])
        column[rows] = best_scores & ((1 << class_bits) - 1)
        scores[scores == best_scores.repeat(lengths[rows])] = 0
    order: IntegerArray = np.lexsort(columns)
    return order


def _split_sparse(values: Integers) -> tuple[Integers, Integers]:
    indices = values.nonzero()[0]
    return compute_gaps(*_build_stream(indices), 0), values.take(indices) - 1


def _join_sparse(gaps: Integers, values: Integers, length: int, limit: int) -> IntegerArray:
    """Invert `_split_sparse`, for `length` values of at most `limit`."""
    if len(gaps) != len(values):
        raise DecodeError(f"there are {len(gaps)} indices for {len(values)} values")
    check_limit(values, limit)
    dense = np.zeros(length, np.int64)
    dense[accumulate_gaps(_build_stream(gaps), 0, length)] = values + 1
    return dense


def _build_stream(values: Integers) -> Stream:
    return Stream(values, np.array([0, len(values)]))
