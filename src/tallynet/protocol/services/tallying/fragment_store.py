"""The fragments of one height. Memory holds their index, and the data of a few rows.

A large row has an index row beside it, so that a restart need not read the fragments.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from random import Random

from msgspec import Struct

from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.records.cell_log import VoteId
from tallynet.protocol.records.fragment_index import MIN_INDEXED_ROW_BYTES, FragmentIndexRow
from tallynet.protocol.records.serialization import decode_value, encode_value
from tallynet.tally.steps import Steps, run_steps

MAX_CACHED_BYTES = 2**23  # of the rows that were used last; the last one is kept at any size
# A row ends with the fragment that reaches this size. Reading one fragment decodes its whole row.
MAX_ROW_BYTES = 2**16
READ_NANOSECONDS_PER_BYTE = 2
INDEX_NANOSECONDS_PER_FRAGMENT = 2_000

VoteKey = tuple[int, VoteId]  # with its voter
_Row = dict[tuple[int, VoteId, int], bytes]  # by (voter, vote id, fragment index)


class Location(Struct, frozen=True, gc=False):
    """Neither it nor a dictionary of them is tracked, so no collection grows with the votes."""

    row_name: bytes | None  # None until it is saved
    byte_count: int


class FragmentStore:
    def __init__(self, disk: Disk, random: Random, height: int) -> None:
        self._disk = disk
        self._random = random
        self._height = height
        self._locations: dict[VoteKey, dict[int, Location]] = {}
        self._vote_ids: dict[int, tuple[VoteId, ...]] = {}  # by voter, in the order of arrival
        self._index_rows: dict[bytes, bytes] = {}  # by name, until they are decoded
        self._unindexed_names: list[bytes] | None = None  # None until they are listed
        self._unsaved: _Row = {}
        self._cached_rows: dict[bytes, _Row] = {}  # by name, least recently used first
        self._cached_bytes = 0
        self._indexed_count = self._indexed_bytes = 0
        self._on_addition: Callable[[list[VoteKey]], None] = lambda _: None

    @property
    def locations(self) -> Mapping[VoteKey, Mapping[int, Location]]:
        """By vote, in the order of the rows, then by fragment index."""
        if self._unindexed_names != []:
            run_steps(self.index_rows())
        return self._locations

    @property
    def mean_fragment_bytes(self) -> int:
        return self._indexed_bytes // self._indexed_count if self.locations else 0

    @property
    def unsaved_count(self) -> int:
        return len(self._unsaved)

    def set_listener(self, on_addition: Callable[[list[VoteKey]], None]) -> None:
        self._on_addition = on_addition

    def index_rows(self) -> Steps[None]:
        """Read the rows from the disk, which `locations` otherwise does without interruption."""
        if self._unindexed_names is None:
            names = self._disk.list_names(Table.FRAGMENT, self._height)
            self._unindexed_names = sorted(names, reverse=True)
            self._index_rows = self._disk.read_rows(Table.FRAGMENT_INDEX, self._height)
        while self._unindexed_names:
            name, read_bytes = self._unindexed_names.pop(), 0
            if (encoded := self._index_rows.pop(name, None)) is None:
                entries = _list_entries(row := self._load_row(name))
                read_bytes = _count_bytes(row)
            else:
                entries = decode_value(encoded, FragmentIndexRow)
            for voter, vote_id, fragment_index, byte_count in entries:
                self._add_location((voter, vote_id), fragment_index, Location(name, byte_count))
            yield READ_NANOSECONDS_PER_BYTE * read_bytes + INDEX_NANOSECONDS_PER_FRAGMENT * len(
                entries
            )

    def list_vote_ids(self, voter: int) -> tuple[VoteId, ...]:
        """Return those of the vectors of `voter` that have a fragment here, the newest last."""
        return self._vote_ids.get(voter, ()) if self.locations else ()

    def read_fragment(self, vote: VoteKey, fragment_index: int) -> bytes | None:
        if (location := self.locations.get(vote, {}).get(fragment_index)) is None:
            return None
        row = self._unsaved if location.row_name is None else self._load_row(location.row_name)
        if (data := row.get((*vote, fragment_index))) is None:  # a decision has deleted the row
            del self._locations[vote][fragment_index]
        return data

    def read_fragments(self, vote: VoteKey) -> dict[int, bytes]:
        indices = list(self.locations.get(vote, ()))
        return {i: data for i in indices if (data := self.read_fragment(vote, i)) is not None}

    def add_fragments(self, fragments: Iterable[Fragment]) -> None:
        """Keep `fragments` in memory until `save_fragments`. A stored one is never replaced."""
        votes = []
        for voter, vote_id, fragment_index, data in fragments:
            if fragment_index not in self.locations.get(vote := (voter, vote_id), ()):
                self._add_location(vote, fragment_index, Location(None, len(data)))
                self._unsaved[voter, vote_id, fragment_index] = data
                votes.append(vote)
        self._on_addition(votes)

    def discard_fragment(self, vote: VoteKey, fragment_index: int) -> None:
        """Make room for another copy of a corrupt fragment, also on the disk."""
        name, key = self._locations[vote].pop(fragment_index).row_name, (*vote, fragment_index)
        if name is None:
            del self._unsaved[key]
        else:
            self._disk.delete_row(Key(Table.FRAGMENT_INDEX, self._height, name))
            self._write_row(name, {k: data for k, data in self._load_row(name).items() if k != key})

    def save_fragments(self) -> None:
        unsaved, self._unsaved = self._unsaved, {}
        for row in _split_rows(unsaved):
            name = self._random.randbytes(8)
            for (voter, vote_id, fragment_index), data in row.items():
                self._locations[voter, vote_id][fragment_index] = Location(name, len(data))
            self._write_row(name, row)

    def _add_location(self, vote: VoteKey, fragment_index: int, location: Location) -> None:
        if (locations := self._locations.get(vote)) is None:
            locations = self._locations[vote] = {}
            self._vote_ids[vote[0]] = (*self._vote_ids.get(vote[0], ()), vote[1])
        locations.setdefault(fragment_index, location)
        self._indexed_count += 1
        self._indexed_bytes += location.byte_count

    def _write_row(self, name: bytes, row: _Row) -> None:
        fragments = [Fragment(*key, data) for key, data in row.items()]
        self._disk.write_row(Key(Table.FRAGMENT, self._height, name), encode_value(fragments))
        if _count_bytes(row) >= MIN_INDEXED_ROW_BYTES:
            key = Key(Table.FRAGMENT_INDEX, self._height, name)
            self._disk.write_row(key, encode_value(_list_entries(row)))
        self._cache_row(name, row)

    def _load_row(self, name: bytes) -> _Row:
        if (row := self._cached_rows.pop(name, None)) is not None:
            self._cached_rows[name] = row
            return row
        encoded = self._disk.read_row(Key(Table.FRAGMENT, self._height, name))
        fragments = [] if encoded is None else decode_value(encoded, list[Fragment])
        self._cache_row(name, row := {item[:3]: item.data for item in fragments})
        return row

    def _cache_row(self, name: bytes, row: _Row) -> None:
        self._cached_bytes += _count_bytes(row) - _count_bytes(self._cached_rows.pop(name, {}))
        while self._cached_rows and self._cached_bytes > MAX_CACHED_BYTES:
            self._cached_bytes -= _count_bytes(self._cached_rows.pop(next(iter(self._cached_rows))))
        self._cached_rows[name] = row


def _split_rows(fragments: _Row) -> Iterator[_Row]:
    row, byte_count = _Row(), 0
    for key, data in fragments.items():
        row[key] = data
        if (byte_count := byte_count + len(data)) >= MAX_ROW_BYTES:
            yield row
            row, byte_count = _Row(), 0
    if row:
        yield row


def _list_entries(row: _Row) -> FragmentIndexRow:
    return [(*key, len(data)) for key, data in row.items()]


def _count_bytes(row: _Row) -> int:
    return sum(map(len, row.values()))
