"""Compression of tallies.

Rows are ordered as in `ClassRanking.sort_probes`. An entry has the key `column * row_count +
position`, where `position` is its row's index in that order, and `column` is 0 if its class is the
row's reference label and 1 + the class rank if not. In key order, a frequent class and a group of
similar rows both give small gaps.

A payload is a mode byte and a body. Both modes hold the entries in key order:

- 0, varints, for up to 32 entries: the entry count, the key gaps, the counts - 1, in LEB128.
- 1, streams (entropy.py): the key gaps; the gaps of the indices of the counts above 1; those
  counts - 2. Each of these three sequences is cut into 5 streams: column 0, and then quarters of
  the other entries.

The voter count and the range are not in the payload. See journal/decisions/tally-encoding.md.
"""

from enum import IntEnum
from itertools import pairwise

import numpy as np

from tallynet.tally.codec import VectorCodec
from tallynet.tally.entropy import (
    Stream,
    accumulate_gaps,
    compute_gaps,
    decode_streams,
    encode_streams,
)
from tallynet.tally.histogram import Tally
from tallynet.tally.packing import pack_varints, unpack_varints
from tallynet.tally.vector import (
    ABSTAIN,
    DecodeError,
    Integers,
    cast_indices,
    check_limit,
    compute_boundaries,
    compute_lengths,
    split_range,
)

_MAXIMUM_VARINT_ENTRY_COUNT = 32
# Gaps grow with the rank and counts shrink, so each section has its own code parameters.
_SECTION_COUNT = 5
# No valid payload is longer, so these limit the memory that decoding takes.
_MAXIMUM_HEADER_BYTES = 80
_MAXIMUM_ENTRY_BYTES = 20


class _Mode(IntEnum):
    VARINTS = 0
    STREAMS = 1


def encode_tally(tally: Tally, codec: VectorCodec) -> bytes:
    """Return the payload of `tally`, which only a codec with the same reference can decode."""
    labels = codec.get_reference_labels(tally.start, tally.stop)
    row_count, row_lengths = len(labels), tally.row_lengths
    positions = np.empty(row_count, np.int64)
    positions[codec.ranking.sort_probes(labels)] = np.arange(row_count)
    keys = codec.ranking.get_ranks(tally.classes).astype(np.int64) + 1
    keys *= tally.classes != labels.repeat(row_lengths)
    keys *= row_count
    keys += positions.repeat(row_lengths)
    order = keys.argsort()
    keys = keys.take(order)
    gaps = _compute_all_gaps(keys)
    excess_counts = tally.counts.take(order).astype(np.int64) - 1
    if len(keys) <= _MAXIMUM_VARINT_ENTRY_COUNT:
        values = [len(keys), *gaps.tolist(), *excess_counts.tolist()]
        return bytes([_Mode.VARINTS]) + pack_varints(values)

    boundaries = [0, *split_range(int(keys.searchsorted(row_count)), len(keys), _SECTION_COUNT - 1)]
    indices = (excess_counts > 0).nonzero()[0]
    index_boundaries = indices.searchsorted(boundaries).tolist()
    streams = [
        _build_stream(array[first:last])
        for array, sections in (
            (gaps, boundaries),
            (_compute_all_gaps(indices), index_boundaries),
            (excess_counts.take(indices) - 1, index_boundaries),
        )
        for first, last in pairwise(sections)
    ]
    return bytes([_Mode.STREAMS]) + encode_streams(streams)[0]


def decode_tally(
    payload: bytes, start: int, stop: int, voter_count: int, codec: VectorCodec
) -> Tally:
    """Invert `encode_tally`.

    No row of the result exceeds `voter_count`, and the votes that a row lacks are its abstentions.
    """
    labels = codec.get_reference_labels(start, stop)
    row_count = len(labels)
    gaps, excess_counts = _read_entries(payload, row_count * min(voter_count, codec.class_count))
    key_limit = (codec.ranking.rank_count + 1) * row_count
    keys = accumulate_gaps(_build_stream(gaps), 0, key_limit)
    check_limit(excess_counts, voter_count)

    columns = keys // (row_count or 1)
    rows = codec.ranking.sort_probes(labels).take(cast_indices(keys - columns * row_count))
    match_count = keys.searchsorted(row_count)
    classes = np.concatenate(
        [labels.take(rows[:match_count]), codec.ranking.get_classes(columns[match_count:] - 1)]
    )
    if np.count_nonzero(classes[:match_count] == ABSTAIN):
        raise DecodeError("an entry refers to the reference label of a probe that has none")

    keys = np.multiply(rows, codec.class_count, dtype=np.int64) + classes
    order = keys.argsort()
    keys = keys.take(order)
    if np.count_nonzero(keys[1:] == keys[:-1]):
        raise DecodeError("a row has two entries of the same class")
    row_offsets = keys.searchsorted(np.arange(row_count + 1, dtype=np.int64) * codec.class_count)
    counts = excess_counts.take(order) + 1
    totals = compute_lengths(compute_boundaries(counts).take(row_offsets))
    if np.count_nonzero(totals > voter_count):
        raise DecodeError(f"a row has {totals.max()} votes; voter_count is {voter_count}")
    return Tally(
        start, stop, voter_count, row_offsets, classes.take(order), counts.astype(np.int32)
    )


def _read_entries(payload: bytes, maximum_entry_count: int) -> tuple[Integers, Integers]:
    """Return the key gaps and the counts - 1."""
    maximum_size = _MAXIMUM_HEADER_BYTES + maximum_entry_count * _MAXIMUM_ENTRY_BYTES
    if not 1 <= len(payload) <= maximum_size:
        raise DecodeError(f"the payload has {len(payload)} bytes; expected 1 to {maximum_size}")
    mode, body = payload[0], bytes(payload[1:])
    if mode == _Mode.VARINTS:
        values = unpack_varints(body, 1 + 2 * _MAXIMUM_VARINT_ENTRY_COUNT)
        if not values or len(values) != 1 + 2 * values[0]:
            raise DecodeError(f"the payload's {len(values)} integers do not match its entry count")
        entries = np.array(values[1:], np.int64)
        return entries[: values[0]], entries[values[0] :]
    if mode != _Mode.STREAMS:
        raise DecodeError(f"mode {mode} is unknown")
    arrays = [stream.values for stream in decode_streams([body], 3 * _SECTION_COUNT)]
    gaps, index_gaps, large_counts = (
        np.concatenate(arrays[first : first + _SECTION_COUNT])
        for first in range(0, len(arrays), _SECTION_COUNT)
    )
    if len(index_gaps) != len(large_counts):
        raise DecodeError(f"there are {len(index_gaps)} indices for {len(large_counts)} counts")
    excess_counts = np.zeros_like(gaps)
    excess_counts[accumulate_gaps(_build_stream(index_gaps), 0, len(gaps))] = large_counts + 1
    return gaps, excess_counts


def _build_stream(values: Integers) -> Stream:
    """Return `values` as a stream of a batch of one message."""
    return Stream(values, np.array([0, len(values)]))


def _compute_all_gaps(values: Integers) -> Integers:
    return compute_gaps(*_build_stream(values), 0)
