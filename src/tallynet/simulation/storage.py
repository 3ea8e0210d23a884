"""The durable contents of one peer's disk."""

import itertools
from collections.abc import Collection, Mapping

from tallynet.protocol.environment.disk import WIPED_HEIGHT_KEY, raise_wiped_height
from tallynet.protocol.environment.disk_record import (
    DISK_RECORD_KEY,
    DiskOrigin,
    reset_degraded_height,
)
from tallynet.protocol.interface import Key, Table, WriteBatch


class Storage:
    """A `StorageReader`. It holds only what has been fsynced."""

    def __init__(self, lost_height: int = 0) -> None:
        """`lost_height` is the highest height that the peer had reached when it got this disk."""
        self.lost_height = lost_height
        self.origin = DiskOrigin.UNVERIFIED  # what the next process finds out
        # The innermost dictionaries are replaced and never mutated, so copies can share them.
        self.tables: dict[Table, dict[int, Mapping[bytes, bytes]]] = {table: {} for table in Table}

    def read_row(self, key: Key) -> bytes | None:
        rows = self.tables[key.table].get(key.number)
        return None if rows is None else rows.get(key.name)

    def read_rows(self, table: Table, number: int) -> Mapping[bytes, bytes]:
        return self.tables[table].get(number, {})

    def list_names(self, table: Table, number: int) -> Collection[bytes]:
        return self.read_rows(table, number).keys()

    def apply_batch(self, batch: WriteBatch) -> None:
        for table, start in batch.discards.items():
            self.tables[table] = {n: rows for n, rows in self.tables[table].items() if n < start}
        for table, number, name in batch.deletions:
            self._delete_row(table, number, name)
        for (table, number, name), value in batch.rows.items():
            self.tables[table][number] = {**self.read_rows(table, number), name: value}
        for table, first_kept_number in batch.truncations.items():
            self.tables[table] = {
                number: rows
                for number, rows in self.tables[table].items()
                if number >= first_kept_number
            }

    def copy_contents(self) -> "Storage":
        copy = Storage(self.lost_height)
        if self.origin is not DiskOrigin.CURRENT:  # no commit has recorded that finding yet
            copy.origin = self.origin
        copy.tables = {table: dict(rows) for table, rows in self.tables.items()}
        return copy

    def get_height(self) -> int:
        """Return the lowest height whose decision is not on this disk."""
        decisions = self.tables[Table.DECISION]
        return next(height for height in itertools.count(1) if height not in decisions)

    def list_keys(self) -> list[Key]:
        return [
            Key(table, number, name)
            for table, groups in self.tables.items()
            for number, rows in groups.items()
            for name in rows
        ]

    def destroy_rows(self, keys: Collection[Key]) -> None:
        """Leave what the runtime salvages from a database in which these rows are damaged."""
        if DISK_RECORD_KEY in keys and self.read_row(WIPED_HEIGHT_KEY) is not None:
            keys = {*keys, WIPED_HEIGHT_KEY}
        if any(key.table is Table.DECISION for key in keys):
            self.lost_height = max(self.lost_height, *self.tables[Table.DECISION])
        for table, number, name in keys:
            self._delete_row(table, number, name)
            if table is Table.ACCEPTOR:
                self.lost_height = max(self.lost_height, number)
        if (row := self.read_row(WIPED_HEIGHT_KEY)) is not None:
            row = raise_wiped_height(row, self.list_keys(), keys)
            self.apply_batch(WriteBatch({WIPED_HEIGHT_KEY: row}, {}))
        if (row := self.read_row(DISK_RECORD_KEY)) is not None:
            self.apply_batch(WriteBatch({DISK_RECORD_KEY: reset_degraded_height(row)}, {}))

    def _delete_row(self, table: Table, number: int, name: bytes) -> None:
        if rows := {n: v for n, v in self.tables[table].pop(number, {}).items() if n != name}:
            self.tables[table][number] = rows
