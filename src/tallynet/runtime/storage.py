"""Verified reads and durable writes of the database in `state/`."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.runtime.commit_counter import CommitCounter, get_counter_path
from tallynet.runtime.database import (
    DATABASE_FORMAT_VERSION,
    HEADER_KEY,
    SELECT_ALL,
    SELECT_GROUP,
    SELECT_ROW,
    DatabaseDamagedError,
    Header,
    Owner,
    StorageUnavailableError,
    commit_batch,
    connect_database,
    decode_header,
    translate_errors,
    verify_file_version,
    verify_row,
)
from tallynet.runtime.key_index import KeyIndex
from tallynet.runtime.writer_thread import WriterThread


def list_database_files(path: Path) -> list[Path]:
    """Return the main file `path` first."""
    return [path, Path(f"{path}-wal"), Path(f"{path}-shm"), get_counter_path(path)]


class Storage:
    """Implements `StorageReader`. Call every method from the event loop's thread.

    Reads use their own connection, so they do not wait for an fsync. Every method raises
    `DatabaseDamagedError` instead of returning data that differs from what was committed, and so
    does the constructor for a database with fewer than `minimum_commit_count` commits.
    """

    def __init__(self, path: Path, owner: Owner, minimum_commit_count: int) -> None:
        self._path = path
        self._owner = owner
        # Always a subset of the committed keys: a key is added after the commit that stores it,
        # and removed before the commit that deletes it.
        self._index = KeyIndex()
        with contextlib.ExitStack() as resources, translate_errors(path):
            self._counter = resources.enter_context(contextlib.closing(CommitCounter(path)))
            verify_file_version(path)
            # The writer is closed last, since only it can fold the WAL into the main file.
            writer_resources = resources.enter_context(contextlib.ExitStack())
            self._reader = connect_database(path, is_writable=False)
            resources.callback(self._reader.close)
            # `Connection.execute` creates a cursor, and keeps references to up to 200 dead ones.
            self._read_cursor = resources.enter_context(contextlib.closing(self._reader.cursor()))
            self.commit_count = self._verify_database(minimum_commit_count).commit_count
            self._writer = connect_database(path, is_writable=True)
            writer_resources.callback(self._writer.close)
            self._write_cursor = resources.enter_context(contextlib.closing(self._writer.cursor()))
            self._enable_wal()
            self._sync_recovered_commits()
            self._counter.write_count(self.commit_count)
            self._file_states = {file: file.stat() for file in list_database_files(path)}
            self._thread = resources.enter_context(contextlib.closing(WriterThread()))
            self._resources = resources.pop_all()

    def close(self) -> None:
        """Wait for a running commit, then close the database."""
        self._resources.close()

    def read_row(self, key: Key) -> bytes | None:
        if not self._index.has_key(*key):
            return None
        values = self._select_values(SELECT_ROW, (int(key.table), key.number, key.name))
        if key.name not in values:
            raise DatabaseDamagedError(f"a row of {key.table.name} {key.number} is missing")
        return values[key.name]

    def read_rows(self, table: Table, number: int) -> dict[bytes, bytes]:
        if not (expected_count := self._index.count_names(table, number)):
            return {}
        values = self._select_values(SELECT_GROUP, (int(table), number))
        if sum(self._index.has_key(table, number, name) for name in values) != expected_count:
            raise DatabaseDamagedError(f"a row of {table.name} {number} is missing")
        return values

    def start_write(self, batch: WriteBatch, on_done: Callable[[Exception | None], None]) -> None:
        """Commit and fsync `batch`, then call `on_done` with the exception, if any.

        At most one write is outstanding. After `StorageUnavailableError`, retry the same batch.
        """
        for table, limit in batch.truncations.items():
            self._index.truncate_table(table, limit)
        new_keys = [
            key
            for key in batch.rows
            if key.number >= batch.truncations.get(key.table, key.number)
            and not self._index.has_key(*key)
        ]
        row_count = self._index.key_count + len(new_keys)
        header = Header(DATABASE_FORMAT_VERSION, self._owner, row_count, self.commit_count + 1)

        def commit() -> None:
            with translate_errors(self._path):
                self._check_files()  # first, so that a copy in their place is not modified
                commit_batch(self._write_cursor, batch, header)
                self._check_files()
                self._counter.write_count(header.commit_count)

        def finish_write(error: Exception | None) -> None:
            if error is None:
                self.commit_count = header.commit_count
                for key in new_keys:
                    self._index.add_key(*key)
            on_done(error)

        self._thread.submit_job(commit, finish_write)

    def _select_values(self, query: str, key_prefix: tuple[Any, ...]) -> dict[bytes, bytes]:
        with translate_errors(self._path):
            rows = self._read_cursor.execute(query, key_prefix).fetchall()
        for row in rows:
            verify_row(row)
        return {name: value for _, _, name, _, value in rows}

    def _check_files(self) -> None:
        """Writes to a file that has lost its name succeed, but the next process finds none."""
        for file, state in self._file_states.items():
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                if os.path.samestat(file.stat(), state):
                    continue
            raise DatabaseDamagedError(f"{file} was deleted or replaced")
        if self._counter.read_count() < self.commit_count:
            self.commit_count += 1  # no mixture of the old and the new files may pass for intact
            raise DatabaseDamagedError(f"{self._path} was overwritten with an older copy")

    def _verify_database(self, minimum_commit_count: int) -> Header:
        if not (content := self._select_values(SELECT_ROW, HEADER_KEY).get(b"")):
            raise DatabaseDamagedError("the header row is missing")
        header = decode_header(self._path, content, self._owner)
        if header.commit_count < (count := max(minimum_commit_count, self._counter.read_count())):
            raise DatabaseDamagedError(f"there are {header.commit_count} commits; expected {count}")
        (result,) = self._reader.execute("PRAGMA integrity_check(1)").fetchone()
        if result != b"ok":
            raise DatabaseDamagedError(f"integrity check: {result.decode(errors='replace')}")
        for row in self._reader.execute(SELECT_ALL):
            verify_row(row)
            if row[:3] != HEADER_KEY:
                self._index.add_key(*row[:3])
        if self._index.key_count != header.row_count:
            raise DatabaseDamagedError(
                f"there are {self._index.key_count} rows; expected {header.row_count}"
            )
        return header

    def _enable_wal(self) -> None:
        """A restored backup may be in rollback mode, in which a power loss can undo a commit."""
        (mode,) = self._writer.execute("PRAGMA journal_mode = WAL").fetchone()
        if mode != b"wal":
            raise StorageUnavailableError(f"{self._path}: the file system does not support a WAL")

    def _sync_recovered_commits(self) -> None:
        """A killed process can leave a commit that is readable but was never fsynced."""
        is_blocked, _, _ = self._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
        if is_blocked:
            raise StorageUnavailableError(f"{self._path}: another program has a transaction open")
