"""Verified reads and durable writes of the database in `state/`."""

import contextlib
import itertools
import sqlite3
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from tallynet.errors import OperatorError
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.runtime.database import (
    DATABASE_FORMAT_VERSION,
    DATABASE_NAME,
    HEADER_KEY,
    DatabaseDamagedError,
    Header,
    Owner,
    build_database_image,
    commit_batch,
    verify_row,
)
from tallynet.runtime.files import PRIVATE_DIRECTORY_MODE, sync_directory, write_new_file
from tallynet.runtime.key_index import KeyIndex
from tallynet.runtime.logs import log_warning
from tallynet.runtime.writer_thread import WriterThread

_PRAGMAS = (
    "synchronous = FULL",  # fsync the WAL in every commit
    "fullfsync = ON",  # on macOS, fsync alone does not flush the drive's cache
    "cache_size = -256",  # KiB
    "journal_size_limit = 4194304",  # shrink the WAL again after a large transaction
    "cell_size_check = ON",  # detect a damaged page before modifying it
    "secure_delete = FAST",  # some builds default to ON, which rewrites every freed page
    "temp_store = MEMORY",  # write nothing outside state/
)
# SQLITE_ERROR means that the schema is not ours, because every statement is a constant.
_DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_DATABASE_FILES = (DATABASE_NAME, f"{DATABASE_NAME}-wal", f"{DATABASE_NAME}-shm")
_SELECT_ALL = "SELECT kind, number, name, checksum, value FROM entries"
_SELECT_GROUP = f"{_SELECT_ALL} WHERE kind = ? AND number = ?"
_SELECT_ROW = f"{_SELECT_GROUP} AND name = ?"


class StorageUnavailableError(OperatorError):
    """The file system refused an operation. The stored data is intact, and a retry may succeed."""


class Storage:
    """Implements `StorageReader`. Call every method from the event loop's thread.

    Reads use their own connection, so they do not wait for an fsync. Every method raises
    `DatabaseDamagedError` instead of returning data that differs from what was committed.
    """

    def __init__(self, path: Path, owner: Owner) -> None:
        self._path = path
        self._owner = owner
        # Always a subset of the committed keys: a key is added after the commit that stores it,
        # and removed before the commit that deletes it.
        self._index = KeyIndex()
        with contextlib.ExitStack() as resources, self._translate_errors():
            self._reader = resources.enter_context(contextlib.closing(_connect(path)))
            self._writer = resources.enter_context(contextlib.closing(_connect(path)))
            # `Connection.execute` creates a cursor, and keeps references to up to 200 dead ones.
            self._read_cursor = resources.enter_context(contextlib.closing(self._reader.cursor()))
            self._write_cursor = resources.enter_context(contextlib.closing(self._writer.cursor()))
            self._verify_database()
            self._enable_wal()
            self._sync_recovered_commits()
            self._thread = resources.enter_context(contextlib.closing(WriterThread()))
            self._resources = resources.pop_all()

    def close(self) -> None:
        """Wait for a running commit, then close the database."""
        self._resources.close()

    def read_row(self, key: Key) -> bytes | None:
        if not self._index.has_key(*key):
            return None
        values = self._select_values(_SELECT_ROW, (int(key.table), key.number, key.name))
        if key.name not in values:
            raise DatabaseDamagedError(f"a row of {key.table.name} {key.number} is missing")
        return values[key.name]

    def read_rows(self, table: Table, number: int) -> dict[bytes, bytes]:
        if not (expected_count := self._index.count_names(table, number)):
            return {}
        values = self._select_values(_SELECT_GROUP, (int(table), number))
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
        header = Header(DATABASE_FORMAT_VERSION, self._owner, self._index.key_count + len(new_keys))

        def commit() -> None:
            with self._translate_errors():
                commit_batch(self._write_cursor, batch, header)

        def finish_write(error: Exception | None) -> None:
            if error is None:
                for key in new_keys:
                    self._index.add_key(*key)
            on_done(error)

        self._thread.submit_job(commit, finish_write)

    def _select_values(self, query: str, key_prefix: tuple[Any, ...]) -> dict[bytes, bytes]:
        with self._translate_errors():
            rows = self._read_cursor.execute(query, key_prefix).fetchall()
        for row in rows:
            verify_row(*row)
        return {name: value for _, _, name, _, value in rows}

    def _verify_database(self) -> None:
        header = self._read_header()
        (result,) = self._reader.execute("PRAGMA integrity_check(1)").fetchone()
        if result != b"ok":
            raise DatabaseDamagedError(f"integrity check: {result.decode(errors='replace')}")
        for row in self._reader.execute(_SELECT_ALL):
            verify_row(*row)
            if row[:3] != HEADER_KEY:
                self._index.add_key(*row[:3])
        if self._index.key_count != header.row_count:
            raise DatabaseDamagedError(
                f"there are {self._index.key_count} rows; expected {header.row_count}"
            )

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

    def _read_header(self) -> Header:
        if not (content := self._select_values(_SELECT_ROW, HEADER_KEY).get(b"")):
            raise DatabaseDamagedError("the header row is missing")
        fields = msgspec.msgpack.decode(content)
        if (version := fields["format_version"]) != DATABASE_FORMAT_VERSION:
            raise OperatorError(
                f"{self._path} has format version {version}; "
                f"this release of tallynet reads {DATABASE_FORMAT_VERSION}"
            )
        header = msgspec.convert(fields, Header)
        if header.owner != self._owner:
            raise OperatorError(
                f"{self._path} belongs to {_describe_owner(header.owner)}; "
                f"expected {_describe_owner(self._owner)}"
            )
        return header

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except UnicodeDecodeError as error:  # SQLite's message quotes a damaged schema
            raise DatabaseDamagedError("the schema is not valid UTF-8") from error
        except sqlite3.DatabaseError as error:
            if getattr(error, "sqlite_errorcode", 0) & 0xFF in _DAMAGE_CODES:
                raise DatabaseDamagedError(str(error)) from error
            if isinstance(error, sqlite3.OperationalError):
                raise StorageUnavailableError(f"{self._path}: {error}") from error
            raise


def open_storage(state_path: Path, owner: Owner) -> Storage:
    """Open the database in `state_path`. A missing database is created with no rows."""
    path = state_path / DATABASE_NAME
    if not path.exists():
        try:
            _create_empty_database(path, owner)
        except OSError as error:
            raise StorageUnavailableError(f"cannot create {path}: {error.strerror}") from error
    return Storage(path, owner)


def quarantine_database(state_path: Path, reason: str) -> None:
    """Move the files of the closed database to a new directory `state_path`/damaged-N."""
    candidates = (state_path / f"damaged-{number}" for number in itertools.count(1))
    destination = next(path for path in candidates if not path.exists())
    log_warning("database_damaged", reason=reason, moved_to=str(destination))
    try:
        destination.mkdir()
        # The main file moves first: without its WAL, it would pass for a valid older database.
        for name in _DATABASE_FILES:
            if (state_path / name).exists():
                (state_path / name).rename(destination / name)
                sync_directory(destination)
                sync_directory(state_path)
    except OSError as error:
        raise StorageUnavailableError(f"cannot create {destination}: {error.strerror}") from error


def _create_empty_database(path: Path, owner: Owner) -> None:
    state_path = path.parent
    log_warning("database_missing", path=str(path))
    state_path.mkdir(PRIVATE_DIRECTORY_MODE, exist_ok=True)
    if any((state_path / name).exists() for name in _DATABASE_FILES):
        # SQLite would apply the leftover WAL to the new database.
        quarantine_database(state_path, f"{DATABASE_NAME} is missing, but its WAL is not")
    temporary_path = path.with_suffix(".new")
    temporary_path.unlink(missing_ok=True)
    write_new_file(temporary_path, build_database_image(owner, WriteBatch({}, {})))
    temporary_path.rename(path)
    sync_directory(state_path)
    sync_directory(state_path.parent)


def _connect(path: Path) -> sqlite3.Connection:
    connection = sqlite3.connect(path, check_same_thread=False)
    connection.text_factory = bytes
    try:
        for pragma in _PRAGMAS:
            connection.execute(f"PRAGMA {pragma}").fetchall()
    except BaseException:
        connection.close()
        raise
    return connection


def _describe_owner(owner: Owner) -> str:
    return f"peer {owner.peer} of network {owner.genesis_digest.hex()[:16]}"
