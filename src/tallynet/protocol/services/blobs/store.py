"""This peer's shares of blobs. Each is one row, and none is kept in memory."""

from collections.abc import Callable, Collection

from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.blob import (
    BLOB_HASH_BYTES,
    DATA_FRAGMENT_COUNT,
    WHOLE_INDEX,
    split_share,
)

MAX_CACHED_ROUND_COUNT = 4


class BlobStore:
    def __init__(self, disk: Disk, is_expired: Callable[[int], bool] = lambda _: False) -> None:
        self._disk = disk
        self._is_expired = is_expired
        self.damage_count = 0  # of the rows that this process has found to be damaged
        self._suspect_round_count: int | None = 0  # to verify without a pause; None means all
        self._written_rounds: set[int] = set()
        self._verified_round = 0
        self._unverified_keys: list[Key] = []  # of that round
        # By round, the least recently used first, then by blob hash.
        self._cached_names: dict[int, dict[bytes, tuple[bytes, ...]]] = {}

    def list_indices(self, round_number: int) -> dict[bytes, set[int]]:
        """Return the indices of the fragments that are here, by blob hash."""
        indices: dict[bytes, set[int]] = {}
        for name in self._disk.list_names(Table.BLOB, round_number):
            indices.setdefault(name[:BLOB_HASH_BYTES], set()).update(name[BLOB_HASH_BYTES:])
        return indices

    def list_blob_indices(self, round_number: int, blob_hash: bytes) -> set[int]:
        """Like `list_indices`, but in constant time."""
        names = self._list_blob_names(round_number, blob_hash)
        return {index for name in names for index in name[BLOB_HASH_BYTES:]}

    def read_fragments(self, round_number: int, blob_hash: bytes) -> dict[int, bytes] | None:
        """Return no more than a rebuild needs, or None if an intact row cannot be read now."""
        fragments: dict[int, bytes] = {}
        for name in sorted(self._list_blob_names(round_number, blob_hash), reverse=True):
            if (row := self._read_row(Key(Table.BLOB, round_number, name))) is not None:
                fragments |= split_share(row, name[BLOB_HASH_BYTES:])
            elif name in self._disk.list_names(Table.BLOB, round_number):
                return None
            if WHOLE_INDEX in fragments or len(fragments) >= DATA_FRAGMENT_COUNT:
                break
        return dict(list(fragments.items())[:DATA_FRAGMENT_COUNT])

    def record_damage(self) -> None:
        """One damaged row suggests more, so all are verified once."""
        self.damage_count += 1
        self._cached_names.clear()
        if not self.is_verifying:
            self._suspect_round_count, self._unverified_keys = None, []

    @property
    def is_verifying(self) -> bool:
        """Whether `verify_next_row` has yet to read some row since damage was found."""
        return self._suspect_round_count != 0

    def verify_next_row(self, rounds: range) -> None:
        """Read one row, so that repeated calls find any damage in `rounds`."""
        if self._suspect_round_count is None:
            self._suspect_round_count = len(rounds) + 1  # the last one ends the verification
        if not self._unverified_keys and rounds:
            self._suspect_round_count = max(0, self._suspect_round_count - 1)
            number = self._verified_round = rounds[
                (self._verified_round + 1 - rounds.start) % len(rounds)
            ]
            names = sorted(self._disk.list_names(Table.BLOB, number))
            self._unverified_keys = [Key(Table.BLOB, number, name) for name in names]
        if self._unverified_keys:
            key = self._unverified_keys.pop()
            if key.name in self._disk.list_names(Table.BLOB, key.number):
                self._read_row(key)

    def write_share(self, round_number: int, blob_hash: bytes, indices: bytes, data: bytes) -> None:
        self._disk.write_row(Key(Table.BLOB, round_number, blob_hash + indices), data)
        self._disk.request_sync()
        self._written_rounds.add(round_number)
        if (cached := self._cached_names.get(round_number)) is not None:
            cached[blob_hash] = tuple({*cached.get(blob_hash, ()), blob_hash + indices})

    def take_written_rounds(self) -> set[int]:
        """Return the rounds that have got a share since the last call."""
        rounds, self._written_rounds = self._written_rounds, set()
        return rounds

    def delete_blobs(self, round_number: int, blob_hashes: Collection[bytes]) -> None:
        self._cached_names.pop(round_number, None)
        for name in sorted(self._disk.list_names(Table.BLOB, round_number)):
            if name[:BLOB_HASH_BYTES] in blob_hashes:
                self._disk.delete_row(Key(Table.BLOB, round_number, name))

    def _list_blob_names(self, round_number: int, blob_hash: bytes) -> tuple[bytes, ...]:
        names = self._cached_names.pop(round_number, None)
        if names is None or self._is_expired(round_number):  # its rows can be deleted at any time
            names = {}
            for name in self._disk.list_names(Table.BLOB, round_number):
                names[name[:BLOB_HASH_BYTES]] = (*names.get(name[:BLOB_HASH_BYTES], ()), name)
        self._cached_names[round_number] = names
        if len(self._cached_names) > MAX_CACHED_ROUND_COUNT:
            del self._cached_names[next(iter(self._cached_names))]
        return names.get(blob_hash, ())

    def _read_row(self, key: Key) -> bytes | None:
        """`key` is listed. The storage stops listing a row that it finds to be damaged."""
        row = self._disk.read_row(key)
        if row is None and key.name not in self._disk.list_names(Table.BLOB, key.number):
            self.record_damage()
        return row
