"""The vector of class indices that votes and labels share, and its canonical bytes."""

import hashlib
from collections.abc import Sequence
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

ABSTAIN = -1

Vector = NDArray[np.int32]
CountExponents = NDArray[np.int8]  # see `Tally.compute_count_exponents`
Flags = NDArray[np.bool_]
IntegerArray = NDArray[np.int64]
Integers = NDArray[np.integer[Any]]  # of any width

_Integer = TypeVar("_Integer", bound=np.integer[Any])
_ELEMENT_TYPE = np.dtype("<i4")


class DecodeError(ValueError):
    """A payload is not a valid encoding. Decoders raise no other exception for any payload."""


class VectorLengthError(ValueError):
    """A vector does not have one element per probe."""


class ClassRangeError(ValueError):
    """A vector has an element that is neither a class index nor ABSTAIN."""


def parse_vector(data: bytes, probe_count: int, class_count: int) -> Vector:
    """Return the validated vector that `data` holds as little-endian int32 values."""
    expected_size = probe_count * _ELEMENT_TYPE.itemsize
    if len(data) != expected_size:
        raise VectorLengthError(
            f"vector has {len(data)} bytes; expected {expected_size}"
            f" ({probe_count} little-endian int32 values)"
        )
    vector = np.frombuffer(data, _ELEMENT_TYPE).astype(np.int32)
    check_class_range(vector, class_count)
    return vector


def check_class_range(vector: Vector, class_count: int) -> None:
    """Raise ClassRangeError unless every element is in -1 to `class_count` - 1."""
    is_invalid = (vector < ABSTAIN) | (vector >= class_count)
    if np.count_nonzero(is_invalid):
        index = is_invalid.argmax()
        raise ClassRangeError(
            f"vector[{index}] is {vector[index]}; expected {ABSTAIN} to {class_count - 1}"
        )


def get_vector_buffer(vector: Vector) -> memoryview:
    """Return `vector` as little-endian int32 values, without a copy if it is stored so."""
    return np.ascontiguousarray(vector, _ELEMENT_TYPE).view(np.uint8).data


def serialize_vector(vector: Vector) -> bytes:
    return bytes(get_vector_buffer(vector))


def compute_vector_digest(vector: Vector) -> bytes:
    """Return the SHA-256 of `serialize_vector(vector)`."""
    return hashlib.sha256(get_vector_buffer(vector)).digest()


def split_range(start: int, stop: int, part_count: int) -> list[int]:
    """Return the `part_count` + 1 boundaries of parts whose lengths differ by at most 1.

    Some parts are empty if `part_count` exceeds `stop` - `start`.
    """
    return [start + (stop - start) * index // part_count for index in range(part_count + 1)]


def cast_indices(values: Integers) -> IntegerArray:
    """Return `values`, which fit 31 bits, in the type that `take` and `repeat` need.

    That type is also NumPy's default, and has 32 bits on a 32-bit platform. So every value that is
    not an index or a length, such as a sort key, must be created as int64.
    """
    return values.astype(np.intp, copy=False)


def find_run_boundaries(values: Integers, forced_boundaries: Sequence[int] = ()) -> IntegerArray:
    """Return the index at which each run of equal `values` starts, followed by `len(values)`.

    A run also starts at each of `forced_boundaries`.
    """
    is_boundary = np.empty(len(values) + 1, np.bool_)
    is_boundary[0] = is_boundary[-1] = True
    np.not_equal(values[1:], values[:-1], out=is_boundary[1:-1])
    if forced_boundaries:
        is_boundary[list(forced_boundaries)] = True
    return is_boundary.nonzero()[0]


def compute_boundaries(lengths: NDArray[_Integer]) -> NDArray[_Integer]:
    """Return 0 and then the cumulative sums of `lengths`, along the first axis."""
    boundaries = np.zeros((len(lengths) + 1, *lengths.shape[1:]), lengths.dtype)
    np.add.accumulate(lengths, dtype=lengths.dtype, out=boundaries[1:])
    return boundaries


def compute_lengths(boundaries: NDArray[_Integer]) -> NDArray[_Integer]:
    """Return the differences of `boundaries` along the last axis."""
    lengths: NDArray[_Integer] = np.subtract(boundaries[..., 1:], boundaries[..., :-1])
    return lengths


def check_limit(values: Integers, limit: int) -> None:
    """Raise DecodeError unless every value is below `limit`."""
    if len(values) and (maximum := values.max()) >= limit:
        raise DecodeError(f"a decoded value is {maximum}; expected less than {limit}")
