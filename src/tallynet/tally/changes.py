"""A vector as its changes from a similar one: labels of consecutive rounds, or a peer's votes.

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

from tallynet.tally.packing import compute_packed_size, unpack_bitmap
from tallynet.tally.reference import sort_indices
from tallynet.tally.vector import ABSTAIN, DecodeError, IntegerArray, Vector, check_limit

_WINDOW_BITS = -15  # negative for a stream without header and checksum


def encode_changes(vector: Vector, reference: Vector, class_count: int) -> bytes:
    is_changed = vector != reference
    values = vector.take(_sort_changes(is_changed.nonzero()[0], reference, class_count)) - ABSTAIN
    bitmap = np.packbits(is_changed, bitorder="little").tobytes()
    # Run lengths gain only if very few probes have changed.
    options = [_deflate_bytes(bitmap, strategy) for strategy in (zlib.Z_HUFFMAN_ONLY, zlib.Z_RLE)]
    data = values.astype(_get_value_type(class_count)).tobytes()
    return min(options, key=len) + _deflate_bytes(data, zlib.Z_DEFAULT_STRATEGY)


def decode_changes(body: bytes, reference: Vector, class_count: int) -> Vector:
    """Invert `encode_changes`."""
    bitmap, body = _inflate_bytes(body, compute_packed_size(len(reference), 1))
    indices = unpack_bitmap(bitmap)[: len(reference)].nonzero()[0]
    value_type = _get_value_type(class_count)
    data, body = _inflate_bytes(body, len(indices) * value_type.itemsize)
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


def _deflate_bytes(data: bytes, strategy: int) -> bytes:
    compressor = zlib.compressobj(wbits=_WINDOW_BITS, strategy=strategy)
    return compressor.compress(data) + compressor.flush()


def _inflate_bytes(data: bytes, size: int) -> tuple[bytes, bytes]:
    """Return the `size` bytes of the first stream of `data`, and what follows that stream."""
    decompressor = zlib.decompressobj(_WINDOW_BITS)
    try:
        output = decompressor.decompress(data, size + 1)
    except zlib.error as error:
        raise DecodeError(f"a DEFLATE stream is invalid: {error}") from error
    if len(output) != size or not decompressor.eof:
        raise DecodeError(f"a DEFLATE stream does not end after {size} bytes")
    return output, decompressor.unused_data
