"""A vector as its changes from a similar one: the labels of consecutive rounds.

The body is two raw DEFLATE streams:

1. A bitmap (packing.py) of the probes whose class has changed.
2. Class + 1 for each of those probes, in order of previous class and then probe, as little-endian
   integers of the smallest of 1, 2 and 4 bytes that holds `class_count`. Probes that agreed tend to
   change together, so this order gives repeats.

*Ranked changes* are the smaller form for the labels of a whole round, which every peer receives.
They have these streams in place of the second:

2. A bitmap of the changes, in that order, whose class differs from that of the change before.
3. For each of those, its rank (reference.py) + 1, or 0 for ABSTAIN. Each byte of these integers
   has a stream, lowest first, as the high bytes are mostly 0.

Both forms decode several times faster than the streams of delta.py in a cold process.
The bytes depend on the version of zlib, so they are unsuitable for slices, from which several peers
must compute the same parity.
"""

import zlib
from typing import Any

import numpy as np

from tallynet.tally.deflate import deflate_bytes, inflate_bytes
from tallynet.tally.packing import compute_packed_size, unpack_bitmap
from tallynet.tally.reference import ClassRanking, sort_indices
from tallynet.tally.vector import ABSTAIN, DecodeError, Flags, IntegerArray, Vector, check_limit

_STRATEGIES = (zlib.Z_HUFFMAN_ONLY, zlib.Z_RLE)  # run lengths gain only on nearly constant bytes


def encode_changes(vector: Vector, reference: Vector, class_count: int) -> bytes:
    is_changed = vector != reference
    values = vector.take(_sort_changes(is_changed.nonzero()[0], reference, class_count)) - ABSTAIN
    data = values.astype(_get_value_type(class_count)).tobytes()
    return _deflate_flags(is_changed) + deflate_bytes(data, zlib.Z_DEFAULT_STRATEGY)


def decode_changes(body: bytes, reference: Vector, class_count: int) -> Vector:
    """Invert `encode_changes`."""
    is_changed, body = _inflate_flags(body, len(reference))
    indices = is_changed.nonzero()[0]
    value_type = _get_value_type(class_count)
    data, body = inflate_bytes(body, len(indices) * value_type.itemsize)
    _check_end(body)
    values = np.frombuffer(data, value_type)
    check_limit(values, class_count - ABSTAIN)
    vector = reference.copy()
    vector[_sort_changes(indices, reference, class_count)] = values.astype(np.int32) + ABSTAIN
    return vector


def encode_ranked_changes(vector: Vector, reference: Vector, ranking: ClassRanking) -> bytes:
    is_changed = vector != reference
    classes = vector.take(_sort_changes(is_changed.nonzero()[0], reference, ranking.class_count))
    is_new = np.diff(classes, prepend=ABSTAIN) != 0
    classes = classes[is_new]
    values = np.where(classes == ABSTAIN, 0, ranking.get_ranks(classes) + 1)
    value_type = _get_value_type(ranking.rank_count)
    planes = values.astype(value_type).view(np.uint8).reshape(-1, value_type.itemsize).T
    streams = [deflate_bytes(plane.tobytes(), *_STRATEGIES) for plane in planes]
    return b"".join([_deflate_flags(is_changed), _deflate_flags(is_new), *streams])


def decode_ranked_changes(body: bytes, reference: Vector, ranking: ClassRanking) -> Vector:
    """Invert `encode_ranked_changes`."""
    is_changed, body = _inflate_flags(body, len(reference))
    indices = is_changed.nonzero()[0]
    is_new, body = _inflate_flags(body, len(indices))
    value_type, count = _get_value_type(ranking.rank_count), int(np.count_nonzero(is_new))
    planes = np.zeros((1 + count, value_type.itemsize), np.uint8)  # row 0 precedes the changes
    for plane in planes.T:
        data, body = inflate_bytes(body, count)
        plane[1:] = np.frombuffer(data, np.uint8)
    _check_end(body)
    ranks = planes.view(value_type).ravel().astype(np.int64) - 1
    classes = ranking.get_classes(ranks)
    classes[ranks < 0] = ABSTAIN
    vector = reference.copy()
    vector[_sort_changes(indices, reference, ranking.class_count)] = classes.take(is_new.cumsum())
    return vector


def _deflate_flags(flags: Flags) -> bytes:
    return deflate_bytes(np.packbits(flags, bitorder="little").tobytes(), *_STRATEGIES)


def _inflate_flags(body: bytes, count: int) -> tuple[Flags, bytes]:
    bitmap, body = inflate_bytes(body, compute_packed_size(count, 1))
    return unpack_bitmap(bitmap)[:count], body


def _check_end(remainder: bytes) -> None:
    if remainder:
        raise DecodeError(f"{len(remainder)} bytes follow the last stream")


def _sort_changes(indices: IntegerArray, reference: Vector, class_count: int) -> IntegerArray:
    return indices.take(sort_indices(reference.take(indices) - ABSTAIN, class_count - ABSTAIN))


def _get_value_type(class_count: int) -> np.dtype[Any]:
    return np.min_scalar_type(class_count).newbyteorder("<")
