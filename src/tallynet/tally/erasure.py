"""A systematic Reed-Solomon code for slices of unequal length.

Each slice is extended to a common length by the byte 0x01 and then zeros. Byte b of fragment i is
p(i), where p is the polynomial over GF(256) (modulus 0x11D) of degree below k that passes through
byte b of the k extended slices at the points 0 to k - 1. Fragments 0 to k - 1 are transmitted
without the extension; a parity fragment is one byte longer than the longest slice.

The reasons for not using a library are in journal/decisions/erasure-code.md.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import cache, lru_cache

import numpy as np
from numpy.typing import NDArray

from tallynet.tally.vector import DecodeError

MAXIMUM_FRAGMENT_COUNT = 255

_MODULUS = 0x11D
_GROUP_ORDER = 255
_TERMINATOR = b"\x01"

_ByteArray = NDArray[np.uint8]


def encode_fragments(slices: Sequence[bytes], fragment_count: int) -> list[bytes]:
    """Return `slices`, followed by parity up to `fragment_count` fragments in all."""
    slice_count = len(slices)
    _check_counts(slice_count, fragment_count)
    if slice_count == 1:  # the polynomial is constant, so all parity can share one object
        return [*slices, *[slices[0] + _TERMINATOR] * (fragment_count - 1)]
    return [*slices, *_interpolate_shards(_pad_slices(slices), range(slice_count, fragment_count))]


def select_fragments(slices: Sequence[bytes], indices: Iterable[int]) -> dict[int, bytes]:
    """Return those fragments of `encode_fragments` that have `indices`, and compute no other."""
    fragments = {index: slices[index] if index < len(slices) else b"" for index in indices}
    _check_counts(len(slices), max(len(slices), max(fragments) + 1))
    parity_indices = [index for index in fragments if index >= len(slices)]
    parity = _interpolate_shards(_pad_slices(slices), parity_indices)
    return fragments | dict(zip(parity_indices, parity, strict=True))


def decode_fragments(
    fragments: Mapping[int, bytes], slice_count: int, fragment_count: int
) -> list[bytes]:
    """Return the slices from any `slice_count` fragments, which are keyed by fragment index.

    The code corrects erasures only: the caller must verify a digest to detect altered fragments.
    """
    _check_counts(slice_count, fragment_count)
    indices = sorted(fragments)
    if len(indices) < slice_count:
        raise DecodeError(f"received {len(indices)} fragments; expected at least {slice_count}")
    if indices[0] < 0 or indices[-1] >= fragment_count:
        raise DecodeError(
            f"fragment indices are {indices[0]} to {indices[-1]};"
            f" expected 0 to {fragment_count - 1}"
        )
    slices = {index: fragments[index] for index in indices if index < slice_count}
    missing_indices = [index for index in range(slice_count) if index not in slices]
    if missing_indices:
        size = len(fragments[indices[slice_count - 1]])
        shards = {
            index: _pad_slice(slices[index], size) if index in slices else fragments[index]
            for index in indices[:slice_count]
        }
        if any(len(shard) != size for shard in shards.values()):
            raise DecodeError(f"fragment lengths are inconsistent with parity of {size} bytes")
        restored_shards = _interpolate_shards(shards, missing_indices)
        slices.update(zip(missing_indices, map(_unpad_slice, restored_shards), strict=True))
    return [slices[index] for index in range(slice_count)]


def _check_counts(slice_count: int, fragment_count: int) -> None:
    if not 1 <= slice_count <= fragment_count <= MAXIMUM_FRAGMENT_COUNT:
        raise ValueError(
            f"slice_count is {slice_count} and fragment_count is {fragment_count};"
            f" expected 1 <= slice_count <= fragment_count <= {MAXIMUM_FRAGMENT_COUNT}"
        )


def _pad_slices(slices: Sequence[bytes]) -> dict[int, bytes]:
    size = max(map(len, slices)) + len(_TERMINATOR)
    return {index: _pad_slice(payload, size) for index, payload in enumerate(slices)}


def _pad_slice(payload: bytes, size: int) -> bytes:
    return (payload + _TERMINATOR).ljust(size, b"\0")


def _unpad_slice(shard: bytes) -> bytes:
    stripped = shard.rstrip(b"\0")
    if not stripped.endswith(_TERMINATOR):
        raise DecodeError("a restored slice has no terminator; the fragments are inconsistent")
    return stripped[: -len(_TERMINATOR)]


@cache
def _build_field_tables() -> tuple[_ByteArray, NDArray[np.intp], _ByteArray]:
    """Return the powers of 2, their logarithms (0 for 0) and the multiplication table."""
    values = [1]
    for _ in range(_GROUP_ORDER - 1):
        doubled = values[-1] << 1
        values.append(doubled ^ _MODULUS if doubled > 0xFF else doubled)
    powers = np.array(values * 2, np.uint8)
    logarithms = np.zeros(256, np.intp)
    logarithms[values] = np.arange(_GROUP_ORDER)
    products = powers.take(logarithms[:, None] + logarithms)
    products[0] = products[:, 0] = 0
    return powers, logarithms, products


@lru_cache(maxsize=2)  # All votes of a cell have the same points; a rebuild needs two sets.
def _build_contributions(points: tuple[int, ...], target_points: tuple[int, ...]) -> _ByteArray:
    """Return what each byte value at each point adds to each target: [point, value, target]."""
    powers, logarithms, products = _build_field_tables()
    column = np.array(points)[:, None]
    # Lagrange coefficient of point s at target t: the product of (t - u) / (s - u) over u != s.
    # Subtraction is XOR, and logarithms[0] == 0 omits the factor u == s from the denominator.
    differences = logarithms[column ^ np.array(target_points)]
    denominators = logarithms[column ^ column.T].sum(axis=1, keepdims=True)
    coefficients = powers[(differences.sum(axis=0) - differences - denominators) % _GROUP_ORDER]
    return np.ascontiguousarray(products[coefficients].transpose(0, 2, 1))


def _interpolate_shards(shards: Mapping[int, bytes], target_points: Sequence[int]) -> list[bytes]:
    """Evaluate the polynomials through `shards` at `target_points`, which are not its keys."""
    if not target_points:
        return []
    contributions = _build_contributions(tuple(shards), tuple(target_points))
    rows = np.frombuffer(b"".join(shards.values()), np.uint8).reshape(len(shards), -1)
    result = np.zeros((rows.shape[1], len(target_points)), np.uint8)
    for table, row in zip(contributions, rows, strict=True):
        result ^= table.take(row, axis=0)
    return [shard.tobytes() for shard in np.ascontiguousarray(result.T)]
