"""Bit fields, bitmaps and LEB128. Bit i of a byte string is bit i % 8 of its byte i // 8."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from tallynet.tally.vector import DecodeError, Flags, IntegerArray, Integers

# A field is accessed through the 64-bit word that starts at the 16-bit unit of its first bit.
MAXIMUM_FIELD_WIDTH = 48
_UNITS_PER_WORD = 4
_MAXIMUM_VARINT_BITS = 49
_GROUP_LENGTH = 8  # so many packed values end at a byte boundary


def write_fields(offsets: Integers, values: IntegerArray, size: int) -> NDArray[np.uint8]:
    """Return `size` bytes that have each of `values` at its bit offset, and zeros elsewhere.

    The fields must not overlap. Both arrays are overwritten.
    """
    values <<= offsets & 15
    offsets >>= 4
    words = np.zeros(size // 2 + 1, "<i8")
    np.add.at(words, offsets, values)
    parts = words.view("<u2").reshape(-1, _UNITS_PER_WORD)
    units = parts[:, 0].copy()
    for index in range(1, _UNITS_PER_WORD):
        units[index:] |= parts[:-index, index]
    return units.view(np.uint8)[:size]


def read_fields(data: bytes, offsets: Integers, widths: Integers) -> IntegerArray:
    """Return the fields at the bit `offsets`, which must be within `data`."""
    words: IntegerArray = np.ndarray(len(data) // 2 + 1, "<i8", data + bytes(8), strides=(2,))
    values = words.take(offsets >> 4)
    values >>= offsets & 15
    clear_high_bits(values, widths)
    return values


def clear_high_bits(values: IntegerArray, widths: Integers) -> None:
    """Keep the lowest `widths` bits of each of `values`."""
    masks = np.left_shift(-1, widths, dtype=np.int64)
    values &= np.invert(masks, out=masks)


def build_bitmap(indices: Integers, size: int) -> NDArray[np.uint8]:
    """Return `size` bytes in which the bits at `indices` are set."""
    bits = np.zeros(8 * size, np.bool_)
    bits[indices] = True
    return np.packbits(bits, bitorder="little")


def unpack_bitmap(data: bytes) -> Flags:
    return np.unpackbits(np.frombuffer(data, np.uint8), bitorder="little").view(np.bool_)


def compute_packed_size(count: int, width: int) -> int:
    """Return the number of bytes that `count` values of `width` bits occupy."""
    return (count * width + 7) // 8


def pack_parts(values: NDArray[np.int32], boundaries: Sequence[int], width: int) -> list[bytes]:
    """Return each part of the non-negative `values` of at most `width` bits; `width` is 1 to 25.

    Value i of a part starts at bit i * `width`. The parts should have similar lengths.
    """
    counts = [stop - start for start, stop in pairwise(boundaries)]
    group_count = -(-max(counts) // _GROUP_LENGTH)  # of each part
    rows = np.zeros((len(counts), group_count * _GROUP_LENGTH), np.uint32)
    for row, start, count in zip(rows, boundaries, counts, strict=False):
        row[:count] = values[start : start + count]
    columns = rows.reshape(-1, _GROUP_LENGTH).T
    words = np.zeros((columns.shape[1], width // 8 + 1), "<u8")
    for index, column in enumerate(columns):
        word_index, shift = divmod(index * width, 64)
        words[:, word_index] |= np.left_shift(column, shift, dtype=np.uint64)
        if shift + width > 64:
            words[:, word_index + 1] |= column >> (64 - shift)
    data = np.ndarray(len(words), f"V{width}", words, strides=words.strides[:1]).tobytes()
    starts = (index * group_count * width for index in range(len(counts)))
    return [
        data[start : start + compute_packed_size(count, width)]
        for start, count in zip(starts, counts, strict=True)
    ]


def unpack_parts(parts: Sequence[bytes], counts: Sequence[int], width: int) -> NDArray[np.int32]:
    """Invert `pack_parts`. Return the values of all parts, of which part i has `counts[i]`."""
    for part, count in zip(parts, counts, strict=True):
        if len(part) != (expected_size := compute_packed_size(count, width)):
            raise DecodeError(f"packed data has {len(part)} bytes; expected {expected_size}")
    group_count = -(-max(counts) // _GROUP_LENGTH)  # of each part
    # One unaligned 32-bit word starts at the first byte of each value.
    data = b"".join([*(part.ljust(group_count * width, b"\0") for part in parts), bytes(width + 3)])
    groups = np.empty((len(parts) * group_count, _GROUP_LENGTH), np.int32)
    for index, column in enumerate(groups.T):
        offset, shift = divmod(index * width, 8)
        np.right_shift(np.ndarray(len(column), "<i4", data, offset, (width,)), shift, out=column)
    groups &= (1 << width) - 1
    rows = groups.reshape(len(parts), group_count * _GROUP_LENGTH)
    return np.concatenate([row[:count] for row, count in zip(rows, counts, strict=True)])


def pack_varints(values: list[int]) -> bytes:
    """Return `values` in 0 to 2^49 - 1 as unsigned LEB128 integers."""
    data = bytearray()
    for value in values:
        while value > 0x7F:
            data.append(value & 0x7F | 0x80)
            value >>= 7
        data.append(value)
    return bytes(data)


def unpack_varints(data: bytes, maximum_count: int) -> list[int]:
    """Invert `pack_varints`."""
    values: list[int] = []
    value = shift = 0
    for byte in data:
        if shift == _MAXIMUM_VARINT_BITS or len(values) == maximum_count:
            raise DecodeError(
                f"expected at most {maximum_count} integers of at most {_MAXIMUM_VARINT_BITS} bits"
            )
        value |= (byte & 0x7F) << shift
        shift += 7
        if byte <= 0x7F:
            values.append(value)
            value = shift = 0
    if shift:
        raise DecodeError("the last integer is truncated")
    return values
