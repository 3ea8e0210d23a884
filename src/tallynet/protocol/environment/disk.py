"""The peer's view of its disk: writes are visible at once, and durable after a group commit."""

import math
from collections.abc import Callable, Collection

from tallynet.protocol.interface import Key, StorageReader, Table, WriteBatch
from tallynet.protocol.records.serialization import decode_value, encode_value

# Its value is the last height for which the peer is wiped: 0 if it never lost its disk.
WIPED_HEIGHT_KEY = Key(Table.IDENTITY, 0)


def build_initial_batch() -> WriteBatch:
    """Return the rows that tell a new peer's disk from a lost one."""
    return WriteBatch({WIPED_HEIGHT_KEY: encode_value(0)}, {})


def raise_wiped_height(
    row: bytes,
    intact_keys: Collection[tuple[int, int, bytes]],
    lost_keys: Collection[tuple[int, int, bytes]],
) -> bytes:
    """Return the `row` of `WIPED_HEIGHT_KEY` for a disk on which damage has destroyed `lost_keys`.

    Without a decision, a peer resumes at that height, whose acceptor state it has deleted. Rows of
    the other tables are fetched again or done without, and take no part in a quorum.
    """
    heights = [number for table, number, _ in lost_keys if table == Table.ACCEPTOR]
    if any(table == Table.DECISION for table, _, _ in lost_keys):
        keys = (*intact_keys, *lost_keys)
        heights += [number for table, number, _ in keys if table == Table.DECISION]
    return encode_value(max([decode_value(row, int), *heights]))


def _list_deleted_names(
    batch: WriteBatch, table: Table, number: int, names: Collection[bytes]
) -> list[bytes]:
    """It does not scan the deletions, of which an erasure has thousands."""
    return [name for name in names if (table, number, name) in batch.deletions]


class EmptyStorage:
    """A `StorageReader` without rows."""

    def read_row(self, key: Key) -> bytes | None:
        return None

    def read_rows(self, table: Table, number: int) -> dict[bytes, bytes]:
        return {}

    def list_names(self, table: Table, number: int) -> list[bytes]:
        return []


class Disk:
    def __init__(self, reader: StorageReader) -> None:
        self._reader = reader
        self._next = WriteBatch({}, {})
        self._next_callbacks: list[Callable[[], None]] = []
        self._outstanding: WriteBatch | None = None
        self._outstanding_callbacks: list[Callable[[], None]] = []
        self._is_sync_requested = False
        # The tables and numbers of the rows of both batches. A catch-up has thousands of rows.
        self._unsynced_groups: set[tuple[Table, int]] = set()

    @property
    def has_batch(self) -> bool:
        return self._is_sync_requested and self._outstanding is None

    def read_row(self, key: Key) -> bytes | None:
        for batch in filter(None, (self._next, self._outstanding)):
            if key in batch.rows or key.number >= batch.discards.get(key.table, math.inf):
                return batch.rows.get(key)
            if key in batch.deletions:
                return None
        return self._reader.read_row(key)

    def read_rows(self, table: Table, number: int) -> dict[bytes, bytes]:
        rows = dict(self._reader.read_rows(table, number))
        for batch in filter(None, (self._outstanding, self._next)):
            if number >= batch.discards.get(table, math.inf):
                rows = {}
            rows |= self._select_rows(batch, table, number)
            for name in _list_deleted_names(batch, table, number, rows):
                rows.pop(name, None)
        return rows

    def list_names(self, table: Table, number: int) -> set[bytes]:
        """Return the keys of `read_rows`, without reading the values."""
        names = set(self._reader.list_names(table, number))
        for batch in filter(None, (self._outstanding, self._next)):
            if number >= batch.discards.get(table, math.inf):
                names = set()
            names.update(self._select_rows(batch, table, number))
            names.difference_update(_list_deleted_names(batch, table, number, names))
        return names

    def _select_rows(self, batch: WriteBatch, table: Table, number: int) -> dict[bytes, bytes]:
        items = batch.rows.items() if (table, number) in self._unsynced_groups else ()
        return {key.name: value for key, value in items if key[:2] == (table, number)}

    def list_unsynced_numbers(self, table: Table) -> list[int]:
        """Return the `Key.number` of each row of `table` that is written and not yet fsynced."""
        batches = filter(None, (self._outstanding, self._next))
        return [key.number for batch in batches for key in batch.rows if key.table is table]

    def is_synced(self, table: Table, number: int) -> bool:
        return number not in self.list_unsynced_numbers(table)

    def write_row(self, key: Key, value: bytes) -> None:
        """Add the row to the next batch, which is written once something requests a sync."""
        self._next.rows[key] = value
        self._unsynced_groups.add(key[:2])
        self._next.deletions.discard(key)

    def delete_row(self, key: Key) -> None:
        """Like `write_row`, it takes effect on the disk together with every earlier write."""
        self._next.rows.pop(key, None)
        self._next.deletions.add(key)

    def truncate_table(self, table: Table, first_kept_number: int) -> None:
        self._next.truncations[table] = first_kept_number

    def discard_rows(self, table: Table, first_number: int) -> None:
        """Delete the rows from `first_number` on, except those of the next batch."""
        discards = self._next.discards
        discards[table] = min(first_number, discards.get(table, first_number))

    def request_sync(self) -> None:
        self._is_sync_requested = self._is_sync_requested or bool(
            self._next.rows or self._next.deletions
        )

    def call_after_sync(self, callback: Callable[[], None]) -> None:
        """Call `callback` once every row that has been written so far is fsynced."""
        if self._next.rows:
            self._is_sync_requested = True
            self._next_callbacks.append(callback)
        elif self._outstanding is not None:
            self._outstanding_callbacks.append(callback)
        else:
            callback()

    def call_after_next_commit(self, callback: Callable[[], None]) -> None:
        """Unlike `call_after_sync`, it also waits for deletions."""
        self._is_sync_requested = True
        self._next_callbacks.append(callback)

    def take_batch(self) -> WriteBatch | None:
        if not self.has_batch:
            return None
        self._outstanding, self._next = self._next, WriteBatch({}, {})
        self._outstanding_callbacks, self._next_callbacks = self._next_callbacks, []
        self._is_sync_requested = False
        return self._outstanding

    def handle_write_done(self) -> None:
        callbacks, self._outstanding_callbacks = self._outstanding_callbacks, []
        self._outstanding, self._unsynced_groups = None, {key[:2] for key in self._next.rows}
        for callback in callbacks:
            callback()
