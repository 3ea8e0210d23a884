"""A vector as its changes from a similar one: the labels of consecutive rounds.

The body is two raw DEFLATE streams:

1. A bitmap (packing.py) of the probes whose class has changed.
2. Class + 1 for each of those probes, in order of previous class and then probe, as little-endian
   integers of the smallest of 1, 2 and 4 bytes that holds `class_count`. Probes that agreed tend to
   change together, so this order gives repeats.

This is a tenth larger than the streams of delta.py, and several times faster in a cold process.
The bytes depend on the version of zlib, so they are unsuitable for slices, from which several peers
must compute the same parity.
"""

import zlib
from typing import Any

import numpy as np

from tallynet.tally.deflate import deflate_bytes, inflate_bytes
from tallynet.tally.packing import compute_packed_size, unpack_bitmap
from tallynet.tally.reference import sort_indices
from tallynet.tally.vector import ABSTAIN, DecodeError, IntegerArray, Vector, check_limit


def encode_changes(vector: Vector, reference: Vector, class_count: int) -> bytes:
    is_changed = vector != reference
    values = vector.take(_sort_changes(is_changed.nonzero()[0], reference, class_count)) - ABSTAIN
    bitmap = np.packbits(is_changed, bitorder="little").tobytes()
    # Run lengths gain only if very few probes have changed.
    bitmap = deflate_bytes(bitmap, zlib.Z_HUFFMAN_ONLY, zlib.Z_RLE)
    data = values.astype(_get_value_type(class_count)).tobytes()
    return bitmap + deflate_bytes(data, zlib.Z_DEFAULT_STRATEGY)


def decode_changes(body: bytes, reference: Vector, class_count: int) -> Vector:
    """Invert `encode_changes`."""
    bitmap, body = inflate_bytes(body, compute_packed_size(len(reference), 1))
    indices = unpack_bitmap(bitmap)[: len(reference)].nonzero()[0]
    value_type = _get_value_type(class_count)
    data, body = inflate_bytes(body, len(indices) * value_type.itemsize)
    if body:
        raise DecodeError(f"{len(body)} bytes follow the last stream")
    values = np.frombuffer(data, value_type)
    check_limit(values, class_count - ABSTAIN)
    vector = reference.copy()
    vector[_sort_changes(indices, reference, class_count)] = values.astype(np.int32) + ABSTAIN
    return vector


def _sort_changes(indices: IntegerArray, reference: Vector, class_count: int) -> IntegerArray:
    return indices.take(sort_indices(reference.take(indices) - ABSTAIN, class_count - ABSTAIN))


def _get_value_type(class_count: int) -> np.dtype[Any]:
    return np.min_scalar_type(class_count).newbyteorder("<")
