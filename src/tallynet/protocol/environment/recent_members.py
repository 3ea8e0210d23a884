"""Stores a growing set of peers, at a cost for each new member that does not grow with the set.

The owner keeps the set in a *base* row. While that is large, new members go to a short second row.
"""

from tallynet.consensus.peer_set import NO_PEERS, PeerIndex, PeerSet
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key
from tallynet.protocol.records.serialization import decode_value, encode_value

MAX_RECENT_COUNT = 512  # so a base of 1,000,000 indices costs 250 bytes for each new member
MIN_BASE_BYTES = 2_048  # a smaller base is cheaper to rewrite than the second row


class RecentMembers:
    def __init__(self, disk: Disk, base_key: Key, owner: bytes = b"") -> None:
        """A row that was written with another `owner` is ignored."""
        self._disk = disk
        self._key = base_key._replace(name=b"recent")
        self._owner = owner
        self._indices: list[int] = []

    def read_members(self) -> PeerSet:
        """Call it once, before `store_members`. The base can have some of the result."""
        if (row := self._disk.read_row(self._key)) is None:
            return NO_PEERS
        owner, indices = decode_value(row, tuple[bytes, list[PeerIndex]])
        self._indices = indices if owner == self._owner else []
        return PeerSet.from_indices(self._indices)

    def store_members(self, added: PeerSet, all_members: PeerSet) -> bool:
        """Return False if the caller must write `all_members` to the base row instead."""
        is_short = len(self._indices) + len(added) <= MAX_RECENT_COUNT
        if not (is_short and all_members.byte_count >= MIN_BASE_BYTES):
            self._indices = []
            return False
        self._indices += added
        self._disk.write_row(self._key, encode_value((self._owner, self._indices)))
        return True
