"""The entries of the enrolled phones, in rows of consecutive indices.

The rows are derived from the decisions, and are committed with them. A start restores a lost one.
"""

import itertools
from collections import OrderedDict
from collections.abc import Iterable

import msgspec
import numpy as np
from msgspec import Raw

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.members import Member

PHONES_PER_ROW = 32  # part of the disk format; a row has 4 to 6 KB
MAX_CACHED_ROW_COUNT = 2_048  # a read from the disk costs as much as a phone's signature

_decode_row = msgspec.msgpack.Decoder(dict[int, Raw]).decode
_decode_member = msgspec.msgpack.Decoder(Member).decode


class PhoneStore:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._entries: dict[int, Raw] = {}  # of the row that was read last
        self._cached_rows: OrderedDict[int, bytes] = OrderedDict()  # by number, oldest first

    def read_phone(self, index: int) -> Member:
        """The chain has enrolled `index`. Any other entry can be of an abandoned chain."""
        if index not in self._entries:
            self._entries = self._read_cached_entries(index // PHONES_PER_ROW)
        return _decode_member(self._entries[index])

    def write_phones(self, members: Iterable[Member]) -> None:
        self._entries = {}
        for number, group in itertools.groupby(members, lambda m: m.index // PHONES_PER_ROW):
            self._cached_rows.pop(number, None)
            entries = self._read_entries(number) | {member.index: member for member in group}
            self._disk.write_row(Key(Table.PHONES, number), msgspec.msgpack.encode(entries))

    def find_lost_phones(self, enrolled: PeerSet) -> PeerSet:
        """Return those of `enrolled` that have no row."""
        indices = enrolled.build_array()
        numbers, counts = np.unique(indices // PHONES_PER_ROW, return_counts=True)
        is_lost = [not self._disk.read_row(Key(Table.PHONES, n)) for n in numbers.tolist()]
        return PeerSet.from_array(indices[np.repeat(np.array(is_lost, np.bool_), counts)])

    def _read_cached_entries(self, number: int) -> dict[int, Raw]:
        if (row := self._cached_rows.get(number)) is None:
            if (row := self._disk.read_row(Key(Table.PHONES, number))) is None:
                return {}
            self._cached_rows[number] = row
            if len(self._cached_rows) > MAX_CACHED_ROW_COUNT:
                self._cached_rows.popitem(last=False)
        return _decode_row(row)

    def _read_entries(self, number: int) -> dict[int, Raw]:
        row = self._disk.read_row(Key(Table.PHONES, number))
        return {} if row is None else _decode_row(row)
