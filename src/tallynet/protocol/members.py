"""The entries of the registry, and a sequence of them that stays encoded in memory."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Self, overload

import msgspec
import numpy as np
from msgspec import Raw, Struct
from numpy.typing import NDArray

from tallynet.consensus.peer_set import PeerIndex

MAX_STORED_KBPS = 2**31 - 1


class Member(Struct, frozen=True, array_like=True, gc=False):
    """One registry entry. With `signature`, it is the certificate of a peer that joins later.

    Append a new field after `signature`, with a default that never changes; see signatures.py.
    """

    index: PeerIndex
    public_key: bytes
    host: str
    port: int
    uplink_kbps: int = 0  # 0: unknown
    downlink_kbps: int = 0
    cohort: str = ""
    accepts_inbound: bool = True
    signature: bytes = b""  # by the operator; empty for the members of the genesis
    is_intermittent: bool = False  # a phone: it runs no peer, and votes through gateways
    signing_key: bytes = b""  # of a phone that uses docs/voter-protocol.md: a P-256 point
    is_non_voting: bool = False  # no round waits for its vote; it still counts in the quorum

    @property
    def is_dialable(self) -> bool:
        return self.accepts_inbound and not self.is_intermittent


_decode_member = msgspec.msgpack.Decoder(Member).decode
# What a placement needs of every member. `cohort` is an index into `PackedMembers.cohorts`.
COLUMNS = np.dtype(
    [
        ("index", np.int32),
        ("uplink_kbps", np.int32),
        ("cohort", np.int32),
        ("is_dialable", np.bool_),
        ("is_intermittent", np.bool_),
        ("is_non_voting", np.bool_),
    ]
)


class PackedMembers(Sequence[Member]):
    """Decodes a member on each access. As objects, 40,000 members take 15 MB; encoded, 3 MB."""

    def __init__(self, encoded: Raw) -> None:
        """Raise `msgspec.DecodeError` unless `encoded` is a MessagePack array of members."""
        self._data = memoryview(encoded)
        sizes = np.fromiter(map(len, msgspec.msgpack.decode(encoded, type=list[Raw])), np.int64)
        header_size = len(encoded) - sizes.sum()
        self._offsets = np.cumsum(np.append(header_size, sizes), dtype=np.uint32).data
        numbers: dict[str, int] = {}
        rows = (
            (
                member.index,
                min(abs(member.uplink_kbps), MAX_STORED_KBPS),
                numbers.setdefault(member.cohort, len(numbers)),
                member.is_dialable,
                member.is_intermittent,
                member.is_non_voting,
            )
            for member in self
        )
        self.columns: NDArray[np.void] = np.fromiter(rows, COLUMNS, len(self))
        self.cohorts = tuple(numbers)

    @classmethod
    def pack_members(cls, members: Iterable[Member]) -> Self:
        if isinstance(members, cls):
            return members
        return cls(Raw(msgspec.msgpack.encode(list(members))))

    @overload
    def __getitem__(self, position: int) -> Member: ...

    @overload
    def __getitem__(self, position: slice) -> tuple[Member, ...]: ...

    def __getitem__(self, position: int | slice) -> Member | tuple[Member, ...]:
        selected = range(len(self))[position]
        if isinstance(selected, range):
            return tuple(map(self._decode_member, selected))
        return self._decode_member(selected)

    def __len__(self) -> int:
        return len(self._offsets) - 1

    def __iter__(self) -> Iterator[Member]:
        return map(self._decode_member, range(len(self)))

    def __contains__(self, member: object) -> bool:
        return isinstance(member, Member) and any(
            self._decode_member(position) == member
            for position in np.flatnonzero(self.columns["index"] == member.index).tolist()
        )

    def __eq__(self, other: object) -> bool:
        if isinstance(other, PackedMembers):
            return self is other or self._data.tobytes() == other._data.tobytes()
        return isinstance(other, tuple) and tuple(self) == other

    def __hash__(self) -> int:
        return len(self)

    def _decode_member(self, position: int) -> Member:
        return _decode_member(self._data[self._offsets[position] : self._offsets[position + 1]])
