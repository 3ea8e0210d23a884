"""This peer's fragments of blobs. Each is one row, and none is kept in memory."""

from collections.abc import Collection, Mapping

from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.blob import DATA_FRAGMENT_COUNT, WHOLE_INDEX


class BlobStore:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self.damage_count = 0  # of the rows that this process has found to be damaged
        self._verified_round = 0
        self._unverified_keys: list[Key] = []  # of that round

    def list_indices(self, round_number: int) -> dict[bytes, set[int]]:
        """Return the indices of the fragments that are here, by blob hash."""
        indices: dict[bytes, set[int]] = {}
        for name in self._disk.list_names(Table.BLOB, round_number):
            indices.setdefault(name[:-1], set()).add(name[-1])
        return indices

    def read_fragments(self, round_number: int, blob_hash: bytes) -> dict[int, bytes] | None:
        """Return no more than a rebuild needs, or None if an intact row cannot be read now."""
        indices = self.list_indices(round_number).get(blob_hash, ())
        fragments: dict[int, bytes] = {}
        for index in sorted(indices, reverse=True):
            key = _build_key(round_number, blob_hash, index)
            if (row := self._read_row(key)) is not None:
                fragments[index] = row
            elif key.name in self._disk.list_names(Table.BLOB, round_number):
                return None
            if WHOLE_INDEX in fragments or len(fragments) == DATA_FRAGMENT_COUNT:
                break
        return fragments

    def verify_next_row(self, rounds: range) -> None:
        """Read one row, so that repeated calls find any damage in `rounds`."""
        if not self._unverified_keys and rounds:
            number = self._verified_round = rounds[
                (self._verified_round + 1 - rounds.start) % len(rounds)
            ]
            names = sorted(self._disk.list_names(Table.BLOB, number))
            self._unverified_keys = [Key(Table.BLOB, number, name) for name in names]
        if self._unverified_keys:
            key = self._unverified_keys.pop()
            if key.name in self._disk.list_names(Table.BLOB, key.number):
                self._read_row(key)

    def write_fragments(
        self, round_number: int, blob_hash: bytes, fragments: Mapping[int, bytes]
    ) -> None:
        for index, data in fragments.items():
            self._disk.write_row(_build_key(round_number, blob_hash, index), data)
        self._disk.request_sync()

    def delete_other_blobs(self, round_number: int, kept_hashes: Collection[bytes]) -> None:
        for name in sorted(self._disk.list_names(Table.BLOB, round_number)):
            if name[:-1] not in kept_hashes:
                self._disk.delete_row(Key(Table.BLOB, round_number, name))

    def _read_row(self, key: Key) -> bytes | None:
        """`key` is listed. The storage stops listing a row that it finds to be damaged."""
        row = self._disk.read_row(key)
        if row is None and key.name not in self._disk.list_names(Table.BLOB, key.number):
            self.damage_count += 1
        return row


def _build_key(round_number: int, blob_hash: bytes, index: int) -> Key:
    return Key(Table.BLOB, round_number, blob_hash + bytes([index]))
