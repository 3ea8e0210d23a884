"""Bit fields, bitmaps and LEB128. Bit i of a byte string is bit i % 8 of its byte i // 8."""

import numpy as np
from numpy.typing import NDArray

from tallynet.tally.vector import DecodeError, Flags, IntegerArray, Integers

# A field is accessed through the 64-bit word that starts at the 16-bit unit of its first bit.
MAXIMUM_FIELD_WIDTH = 48
_UNITS_PER_WORD = 4
_MAXIMUM_VARINT_BITS = 49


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


def pack_bits(values: NDArray[np.int32], width: int) -> bytes:
    """Return non-negative `values` of at most `width` bits; `width` is 1 to 25.

    Value i starts at bit i * `width` of the result, read as one little-endian integer.
    """
    bits = np.unpackbits(values.astype("<u4").view(np.uint8), bitorder="little")
    return np.packbits(bits.reshape(-1, 32)[:, :width], bitorder="little").tobytes()


def unpack_bits(data: bytes, count: int, width: int) -> NDArray[np.int32]:
    """Invert `pack_bits`."""
    expected_size = compute_packed_size(count, width)
    if len(data) != expected_size:
        raise DecodeError(f"packed data has {len(data)} bytes; expected {expected_size}")
    # One unaligned 32-bit word starts at every byte.
    words: NDArray[np.int32] = np.ndarray(len(data), "<i4", data + bytes(3), strides=(1,))
    offsets = np.arange(0, count * width, width, dtype=np.int32)
    values: NDArray[np.int32] = (words.take(offsets >> 3) >> (offsets & 7)) & ((1 << width) - 1)
    return values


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
