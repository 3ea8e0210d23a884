"""An immutable set of peer indices, stored as a bitmap in chunks.

A membership test takes constant time. An operation on two sets takes one step for each chunk of
the smaller one, and shares the other chunks. See journal/decisions/peer-sets.md.
"""

import itertools
from collections.abc import Iterable, Iterator
from typing import Annotated, Any

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

MAX_PEER_INDEX = 2**24 - 1  # bounds the bitmap that one set from the wire can allocate
PeerIndex = Annotated[int, Meta(ge=0, le=MAX_PEER_INDEX)]
CHUNK_BITS = 8_192
_CHUNK_BYTES = CHUNK_BITS // 8
_FULL_CHUNK = (1 << CHUNK_BITS) - 1
_BYTES_PER_RUN = 2  # the typical MessagePack size of a run length
_MAX_LOOP_LENGTH = 32  # of a list of indices; NumPy is faster for a longer one

_Chunks = dict[int, int]  # by `index // CHUNK_BITS`; no value is 0, and none is ever modified
_NO_CHUNKS: _Chunks = {}


class PeerSet:
    """Chunk 0 is a field of its own, so a set of low indices costs one integer."""

    __slots__ = ("_bits", "_high", "_high_count")
    _high_count: int  # unset until `__len__` needs it

    def __init__(self, bits: int = 0, high: _Chunks = _NO_CHUNKS) -> None:
        """`bits` is a bitmap of any length. Only this module passes `high`."""
        if bits > _FULL_CHUNK:
            high = _split_bitmap(bits.to_bytes((bits.bit_length() + 7) // 8, "little"))
            bits = high.pop(0, 0)
        self._bits = bits
        self._high = high

    @classmethod
    def from_index(cls, index: int) -> "PeerSet":
        if index < CHUNK_BITS:
            return cls(1 << index)
        return cls(0, {index // CHUNK_BITS: 1 << index % CHUNK_BITS})

    @classmethod
    def from_indices(cls, indices: Iterable[int]) -> "PeerSet":
        bits, high_indices = 0, []
        for index in indices:
            if index < CHUNK_BITS:
                bits |= 1 << index
            else:
                high_indices.append(index)
        peers = cls(bits)
        if not high_indices:
            return peers
        if len(high_indices) > _MAX_LOOP_LENGTH:
            return peers | cls.from_array(np.array(high_indices))
        for index in high_indices:
            peers |= cls.from_index(index)
        return peers

    @classmethod
    def from_range(cls, start: int, stop: int) -> "PeerSet":
        if stop <= CHUNK_BITS:
            return cls((1 << stop) - (1 << start))
        return cls.from_index(stop)._subtract_integer(cls.from_index(start))

    @classmethod
    def from_mask(cls, mask: NDArray[np.bool_]) -> "PeerSet":
        """Invert `build_mask`."""
        return cls._from_bitmap(np.packbits(mask, bitorder="little").tobytes())

    @classmethod
    def from_array(cls, indices: NDArray[np.integer[Any]]) -> "PeerSet":
        """Invert `build_array`. The order of `indices` is free."""
        if (limit := int(indices.max(initial=0)) + 1) <= max(CHUNK_BITS, 64 * len(indices)):
            mask = np.zeros(limit, np.bool_)
            mask[indices] = True
            return cls.from_mask(mask)
        numbers, rows = np.unique(indices // CHUNK_BITS, return_inverse=True)
        bitmaps = np.zeros((len(numbers), _CHUNK_BYTES), np.uint8)
        bits = (1 << (indices & 7)).astype(np.uint8)
        np.bitwise_or.at(bitmaps, (rows, indices % CHUNK_BITS >> 3), bits)
        chunks = (int.from_bytes(bitmap, "little") for bitmap in bitmaps)
        return cls._from_chunks(dict(zip(numbers.tolist(), chunks, strict=True)))

    @classmethod
    def decode_compact(cls, value: object) -> "PeerSet":
        """Invert `encode_compact`. Raise `ValueError` for any other `value`."""
        if value == b"":
            return NO_PEERS
        if isinstance(value, bytes) and len(value) <= MAX_PEER_INDEX // 8 + 1:
            return cls._from_bitmap(value)
        if (
            isinstance(value, list)
            and len(value) % 2 == 0
            and set(map(type, value)) <= {int}
            and min(value, default=0) >= 0
            and 0 not in value[1:]
            and (limit := sum(value)) <= MAX_PEER_INDEX + 1
        ):
            # A run of members from start to stop - 1 is 2**stop - 2**start.
            if limit >= CHUNK_BITS:
                return cls._from_runs(np.array(value))
            bounds = list(itertools.accumulate(value))
            return cls(cls.from_indices(bounds[1::2])._bits - cls.from_indices(bounds[::2])._bits)
        raise ValueError(f"expected a bitmap or run lengths of peer indices up to {MAX_PEER_INDEX}")

    @property
    def index_limit(self) -> int:
        """The highest index plus 1, or 0 for the empty set."""
        if not self._high:
            return self._bits.bit_length()
        return (number := max(self._high)) * CHUNK_BITS + self._high[number].bit_length()

    @property
    def byte_count(self) -> int:
        """The size of the chunks in memory."""
        return (self._bits.bit_length() + 7) // 8 + len(self._high) * _CHUNK_BYTES

    def encode_compact(self) -> bytes | list[int]:
        """Return the little-endian bitmap or, for a nearly empty or full set, run lengths.

        The runs alternate between indices that are absent and present, and start at index 0.
        """
        if not self:
            return b""
        bounds, byte_count = self._find_bounds(), (self.index_limit + 7) // 8
        if len(bounds) * _BYTES_PER_RUN >= byte_count:
            return self._encode_bitmap(byte_count)
        if not bounds._high:
            return [stop - start for start, stop in itertools.pairwise([0, *bounds])]
        lengths: list[int] = np.diff(bounds.build_array(), prepend=0).tolist()
        return lengths

    def get_lowest(self) -> int:
        """Return -1 for the empty set."""
        number = min(self._high) if self._high and not self._bits else 0
        bits = self._get_chunk(number)
        return number * CHUNK_BITS + (bits & -bits).bit_length() - 1

    def build_mask(self, length: int) -> NDArray[np.bool_]:
        """Return whether each index below `length` is in the set, which has no higher index."""
        bitmap = np.frombuffer(self._encode_bitmap((length + 7) // 8), np.uint8)
        return np.unpackbits(bitmap, count=length, bitorder="little").view(np.bool_)

    def build_array(self) -> NDArray[np.int64]:
        """Return the indices in ascending order."""
        numbers = [0, *sorted(self._high)]
        chunks = (self._get_chunk(number).to_bytes(_CHUNK_BYTES, "little") for number in numbers)
        bitmap = np.frombuffer(b"".join(chunks), np.uint8)
        offsets = np.flatnonzero(bitmap != 0)
        starts = np.array(numbers)[offsets // _CHUNK_BYTES] * CHUNK_BITS
        starts += offsets % _CHUNK_BYTES * 8
        positions = np.flatnonzero(np.unpackbits(bitmap[offsets], bitorder="little").view(np.bool_))
        indices: NDArray[np.int64] = starts[positions >> 3] + (positions & 7)
        return indices

    def test_indices(self, indices: NDArray[np.integer[Any]]) -> NDArray[np.bool_]:
        """Return whether each of `indices` is in the set."""
        if (limit := self.index_limit) <= max(CHUNK_BITS, 64 * len(indices)):
            return self.build_mask(limit + 1).take(indices, mode="clip")
        return np.isin(indices, self.build_array())

    def select_residue(self, modulus: int, remainder: int) -> "PeerSet":
        """Return the members for which `index % modulus` is `remainder`."""
        if modulus == 1:
            return self
        multiples = ((1 << modulus * (CHUNK_BITS // modulus + 1)) - 1) // ((1 << modulus) - 1)
        chunks = {
            number: bits & multiples << (remainder - number * CHUNK_BITS) % modulus
            for number, bits in self._list_chunks()
        }
        return PeerSet._from_chunks(chunks)

    def __contains__(self, index: int) -> bool:
        if index < CHUNK_BITS:
            return self._bits >> index & 1 == 1
        return self._high.get(index // CHUNK_BITS, 0) >> index % CHUNK_BITS & 1 == 1

    def __iter__(self) -> Iterator[int]:
        for number, bits in self._list_chunks() if self._high else ((0, self._bits),):
            digits, start, offset = f"{bits:b}"[::-1], number * CHUNK_BITS, -1
            while (offset := digits.find("1", offset + 1)) >= 0:
                yield start + offset

    def __len__(self) -> int:
        if not self._high:
            return self._bits.bit_count()
        if not hasattr(self, "_high_count"):
            self._high_count = sum(map(int.bit_count, self._high.values()))
        return self._bits.bit_count() + self._high_count

    def __bool__(self) -> bool:
        return self._bits != 0 or self._high != _NO_CHUNKS

    def __or__(self, other: "PeerSet") -> "PeerSet":
        if self._high and other._high:
            return PeerSet(self._bits | other._bits, _unite_chunks(self._high, other._high))
        return PeerSet(self._bits | other._bits, self._high or other._high)

    def __and__(self, other: "PeerSet") -> "PeerSet":
        if self._high and other._high:
            return PeerSet(self._bits & other._bits, _intersect_chunks(self._high, other._high))
        return PeerSet(self._bits & other._bits)

    def __sub__(self, other: "PeerSet") -> "PeerSet":
        if self._high and other._high:
            return PeerSet(self._bits & ~other._bits, _subtract_chunks(self._high, other._high))
        return PeerSet(self._bits & ~other._bits, self._high)

    def __le__(self, other: "PeerSet") -> bool:
        if self._bits & ~other._bits:
            return False
        return not self._high or _is_subset(self._high, other._high)

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, PeerSet)
            and self._bits == other._bits
            and (self._high is other._high or self._high == other._high)
        )

    def __hash__(self) -> int:
        return hash((self._bits, *sorted(self._high)) if self._high else self._bits)

    def __repr__(self) -> str:
        return f"PeerSet({list(self)})"

    @classmethod
    def _from_chunks(cls, chunks: dict[int, int]) -> "PeerSet":
        """`chunks` may have chunk 0, and empty ones."""
        high = {number: bits for number, bits in chunks.items() if number and bits}
        return cls(chunks.get(0, 0), high)

    @classmethod
    def _from_runs(cls, lengths: NDArray[np.int64]) -> "PeerSet":
        bounds, counts = lengths.cumsum(), lengths[1::2]
        if (member_count := counts.sum()) > len(lengths):
            return cls.from_array(bounds[1::2])._subtract_integer(cls.from_array(bounds[::2]))
        gaps = lengths[::2].cumsum()  # the absent indices below each run
        return cls.from_array(gaps.repeat(counts) + np.arange(member_count))

    @classmethod
    def _from_bitmap(cls, bitmap: bytes) -> "PeerSet":
        if len(bitmap) <= _CHUNK_BYTES:
            return cls(int.from_bytes(bitmap, "little"))
        return cls._from_chunks(_split_bitmap(bitmap))

    def _get_chunk(self, number: int) -> int:
        return self._high.get(number, 0) if number else self._bits

    def _list_chunks(self) -> list[tuple[int, int]]:
        return [(0, self._bits), *sorted(self._high.items())]

    def _encode_bitmap(self, byte_count: int) -> bytes:
        if not self._high:
            return self._bits.to_bytes(byte_count, "little")
        if self.index_limit > 8 * byte_count:
            raise OverflowError(f"index {self.index_limit - 1} needs over {byte_count} bytes")
        chunks = map(self._get_chunk, range(-(-byte_count // _CHUNK_BYTES)))
        return b"".join(bits.to_bytes(_CHUNK_BYTES, "little") for bits in chunks)[:byte_count]

    def _find_bounds(self) -> "PeerSet":
        """Return the start and the stop of each run."""
        if not self._high:
            return PeerSet(self._bits ^ self._bits << 1)
        bounds: dict[int, int] = {}
        for number, bits in self._list_chunks():
            bounds[number] = bounds.get(number, 0) ^ bits ^ (bits << 1 & _FULL_CHUNK)
            bounds[number + 1] = bits >> CHUNK_BITS - 1
        return PeerSet._from_chunks(bounds)

    def _subtract_integer(self, other: "PeerSet") -> "PeerSet":
        """Subtract the bitmaps as integers, with a borrow. That of `other` is not greater."""
        chunks, borrow = {}, 0
        numbers = sorted({0, *self._high, *other._high})
        for number, next_number in zip(numbers, [*numbers[1:], 0], strict=True):
            difference = self._get_chunk(number) - other._get_chunk(number) - borrow
            chunks[number], borrow = difference & _FULL_CHUNK, difference < 0
            if borrow:
                chunks |= dict.fromkeys(range(number + 1, next_number), _FULL_CHUNK)
        return PeerSet._from_chunks(chunks)


def _split_bitmap(bitmap: bytes) -> _Chunks:
    return {
        start // _CHUNK_BYTES: bits
        for start in range(0, len(bitmap), _CHUNK_BYTES)
        if (bits := int.from_bytes(bitmap[start : start + _CHUNK_BYTES], "little"))
    }


def _unite_chunks(left: _Chunks, right: _Chunks) -> _Chunks:
    smaller, larger = (left, right) if len(left) < len(right) else (right, left)
    union = larger.copy()
    for number, bits in smaller.items():
        if (other := union.get(number, 0)) is not bits:
            union[number] = bits | other
    return union


def _intersect_chunks(left: _Chunks, right: _Chunks) -> _Chunks:
    smaller, larger = (left, right) if len(left) < len(right) else (right, left)
    return {n: common for n, bits in smaller.items() if (common := bits & larger.get(n, 0))}


def _subtract_chunks(left: _Chunks, right: _Chunks) -> _Chunks:
    difference = left.copy()
    for number in left.keys() & right.keys():
        bits, other = left[number], right[number]
        if bits is not other and (remaining := bits ^ bits & other):
            difference[number] = remaining
        else:
            del difference[number]
    return difference


def _is_subset(left: _Chunks, right: _Chunks) -> bool:
    return all(bits & right.get(number, 0) == bits for number, bits in left.items())


NO_PEERS = PeerSet()
