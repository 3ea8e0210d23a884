"""An immutable set of peer indices, stored as a bitmap."""

import itertools
from collections.abc import Iterable, Iterator
from typing import Annotated

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

MAX_PEER_INDEX = 2**20 - 1  # bounds the bitmap that one index from the wire can allocate
PeerIndex = Annotated[int, Meta(ge=0, le=MAX_PEER_INDEX)]
_BYTES_PER_RUN = 2  # the typical MessagePack size of a run length


class PeerSet:
    __slots__ = ("_bits",)

    def __init__(self, bits: int = 0) -> None:
        self._bits = bits

    @classmethod
    def from_indices(cls, indices: Iterable[int]) -> "PeerSet":
        bitmap = bytearray()
        for index in indices:
            if (byte_index := index >> 3) >= len(bitmap):
                bitmap += bytes(byte_index + 1 - len(bitmap))
            bitmap[byte_index] |= 1 << (index & 7)
        return cls(int.from_bytes(bitmap, "little"))

    @classmethod
    def from_range(cls, start: int, stop: int) -> "PeerSet":
        return cls((1 << stop) - (1 << start))

    @classmethod
    def from_mask(cls, mask: NDArray[np.bool_]) -> "PeerSet":
        """Invert `build_mask`."""
        return cls(int.from_bytes(np.packbits(mask, bitorder="little").tobytes(), "little"))

    @classmethod
    def decode_compact(cls, value: object) -> "PeerSet":
        """Invert `encode_compact`. Raise `ValueError` for any other `value`."""
        if value == b"":
            return NO_PEERS
        if isinstance(value, bytes) and len(value) <= MAX_PEER_INDEX // 8 + 1:
            return cls(int.from_bytes(value, "little"))
        if (
            isinstance(value, list)
            and len(value) % 2 == 0
            and all(isinstance(length, int) and length >= 0 for length in value)
            and 0 not in value[1:]
            and sum(value) <= MAX_PEER_INDEX + 1
        ):
            bounds = list(itertools.accumulate(value))
            # A run of members from start to stop - 1 is 2**stop - 2**start.
            return cls(cls.from_indices(bounds[1::2])._bits - cls.from_indices(bounds[::2])._bits)
        raise ValueError(f"expected a bitmap or run lengths of peer indices up to {MAX_PEER_INDEX}")

    @property
    def byte_count(self) -> int:
        """The size of the bitmap."""
        return (self._bits.bit_length() + 7) // 8

    def encode_compact(self) -> bytes | list[int]:
        """Return the little-endian bitmap or, for a nearly empty or full set, run lengths.

        The runs alternate between indices that are absent and present, and start at index 0.
        """
        if not self._bits:
            return b""
        bounds = PeerSet(self._bits ^ self._bits << 1)
        if len(bounds) * _BYTES_PER_RUN < self.byte_count:
            return [stop - start for start, stop in itertools.pairwise([0, *bounds])]
        return self._bits.to_bytes(self.byte_count, "little")

    def get_lowest(self) -> int:
        """Return -1 for the empty set."""
        return (self._bits & -self._bits).bit_length() - 1

    def build_mask(self, length: int) -> NDArray[np.bool_]:
        """Return whether each index below `length` is in the set, which has no higher index."""
        bitmap = np.frombuffer(self._bits.to_bytes((length + 7) // 8, "little"), np.uint8)
        return np.unpackbits(bitmap, count=length, bitorder="little").view(np.bool_)

    def __contains__(self, index: int) -> bool:
        return bool(self._bits >> index & 1)

    def __iter__(self) -> Iterator[int]:
        digits = f"{self._bits:b}"[::-1]
        index = -1
        while (index := digits.find("1", index + 1)) >= 0:
            yield index

    def __len__(self) -> int:
        return self._bits.bit_count()

    def __bool__(self) -> bool:
        return self._bits != 0

    def __or__(self, other: "PeerSet") -> "PeerSet":
        return PeerSet(self._bits | other._bits)

    def __and__(self, other: "PeerSet") -> "PeerSet":
        return PeerSet(self._bits & other._bits)

    def __sub__(self, other: "PeerSet") -> "PeerSet":
        return PeerSet(self._bits & ~other._bits)

    def __le__(self, other: "PeerSet") -> bool:
        return not self._bits & ~other._bits

    def __eq__(self, other: object) -> bool:
        return isinstance(other, PeerSet) and self._bits == other._bits

    def __hash__(self) -> int:
        return hash(self._bits)

    def __repr__(self) -> str:
        return f"PeerSet({list(self)})"


NO_PEERS = PeerSet()
