"""Verified reads and durable writes of the database in `state/`."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.versions import OLDEST_VERSION
from tallynet.runtime.blob_files import BlobFiles, split_batch
from tallynet.runtime.checkpointer import Checkpointer, measure_wal
from tallynet.runtime.commit_counter import CommitCounter, CommitRecord, get_counter_path
from tallynet.runtime.copied_files import sync_peer_directory
from tallynet.runtime.database import (
    HEADER_KEY,
    SELECT_ALL,
    SELECT_GROUP,
    SELECT_NAMES,
    SELECT_ROW,
    DatabaseDamagedError,
    Header,
    Owner,
    StorageUnavailableError,
    commit_batch,
    connect_database,
    decode_header,
    erase_free_pages,
    read_main_commit_count,
    translate_errors,
    verify_file_version,
    verify_row,
)
from tallynet.runtime.key_index import KeyIndex
from tallynet.runtime.page_eraser import PageEraser
from tallynet.runtime.rollback_markers import DatabaseSummary, RollbackMarkers
from tallynet.runtime.writer_thread import WriterThread

# The WAL has old versions of rows, so a commit that erases rows of these tables empties it.
_VOTE_TABLES = (Table.VOTE, Table.FRAGMENT, Table.CLOSED_SET)


def list_database_files(path: Path) -> list[Path]:
    """Return the main file `path` first."""
    return [path, Path(f"{path}-wal"), Path(f"{path}-shm"), get_counter_path(path)]


def _is_same_file(path: str, state: os.stat_result) -> bool:
    try:
        return os.path.samestat(os.stat(path), state)
    except (FileNotFoundError, NotADirectoryError):
        return False


def _read_modification_time(path: Path) -> int:
    wal_path = Path(f"{path}-wal")
    return max(path.stat().st_mtime_ns, wal_path.stat().st_mtime_ns if wal_path.exists() else 0)


class Storage:
    """Implements `StorageReader`. Call every method from the event loop's thread.

    Reads use their own connection, so they do not wait for an fsync. Every method raises
    `DatabaseDamagedError` instead of returning data that differs from what was committed, and so
    does the constructor for a database with fewer than `minimum_commit_count` commits.
    """

    def __init__(self, path: Path, owner: Owner, minimum_commit_count: int) -> None:
        self._path = path
        self._owner = owner
        self._markers: RollbackMarkers | None = None
        self._marked_count = 0  # later commits count on from it, so no count is used twice
        self.origin = DiskOrigin.UNVERIFIED
        self._is_writing = False  # also while a failed write waits for its retry
        # Always a subset of the committed keys: a key is added after the commit that stores it,
        # and removed before the commit that deletes it.
        self._index = KeyIndex()
        with contextlib.ExitStack() as resources, translate_errors(path):
            self._marker_resources = resources.enter_context(contextlib.ExitStack())
            self._counter = resources.enter_context(contextlib.closing(CommitCounter(path)))
            self._modification_time_ns = _read_modification_time(path)  # before any write
            verify_file_version(path)
            main_commit_count = read_main_commit_count(path, owner)
            self._eraser = resources.enter_context(contextlib.closing(PageEraser(path)))
            # The writer is closed last, since only it can fold the WAL into the main file.
            writer_resources = resources.enter_context(contextlib.ExitStack())
            self._reader = connect_database(path, is_writable=False)
            resources.callback(self._reader.close)
            # `Connection.execute` creates a cursor, and keeps references to up to 200 dead ones.
            self._read_cursor = resources.enter_context(contextlib.closing(self._reader.cursor()))
            header = self._first_header = self._verify_database(main_commit_count)
            self._decided_height = self._index.find_last_number(Table.DECISION)
            self._verify_commit_count(header, minimum_commit_count)
            self.commit_count = header.commit_count
            self._is_upgrading = header.format_version < OLDEST_VERSION
            self.format_version = max(header.format_version, OLDEST_VERSION)  # of the next commit
            self._writer = connect_database(path, is_writable=True)
            writer_resources.callback(self._writer.close)
            self._write_cursor = resources.enter_context(contextlib.closing(self._writer.cursor()))
            self._enable_wal()
            self._checkpointer = Checkpointer(
                path, self._writer, self._eraser, header.checkpoint_count
            )
            self._checkpointer.sync_recovered_commits(self.commit_count)
            # No committed row has a fragment of this height or an earlier one.
            self._deleted_height = self._find_erased_height()
            # Nor has any file of the database.
            self.erased_height = 0 if self._checkpointer.is_due else self._deleted_height
            self._blobs = BlobFiles(path.parent)
            self._blobs.sync_recovered_names()
            record = CommitRecord(self.commit_count, self._decided_height)
            self._counter.write_record(record, self._blobs.count_names(), self.format_version)
            self._file_states = {str(file): file.stat() for file in list_database_files(path)}
            self._thread = resources.enter_context(contextlib.closing(WriterThread()))
            self._resources = resources.pop_all()

    def close(self) -> None:
        """Wait for a running commit, then close the database."""
        self._resources.close()

    def attach_rollback_markers(self, private_key: bytes) -> None:
        """Determine `origin`, and record each later commit outside `state/` too."""
        with translate_errors(self._path):
            markers = self._markers = RollbackMarkers(self._path.parent, self._owner, private_key)
            self._marker_resources.callback(markers.close)
            decision = self.read_row(Key(Table.DECISION, self._decided_height))
            database = DatabaseSummary(self._first_header, decision, self._modification_time_ns)
            self.origin = markers.classify_database(database, self._decided_height)
            self._marked_count = markers.commit_count
            # The copy of a directory that has never run cannot be told from its original.
            if self.origin is not DiskOrigin.CURRENT or not self.commit_count:
                self._sync_copied_files()

    def read_row(self, key: Key) -> bytes | None:
        if key.table is Table.BLOB:
            return self._blobs.read_row(key)
        if not self._index.has_key(*key):
            return None
        values = self._select_values(SELECT_ROW, (int(key.table), key.number, key.name))
        if key.name not in values:
            raise DatabaseDamagedError(f"a row of {key.table.name} {key.number} is missing")
        return values[key.name]

    def read_rows(self, table: Table, number: int) -> dict[bytes, bytes]:
        assert table is not Table.BLOB, "a round's blobs must not be in memory at once"
        if not (expected_count := self._index.count_names(table, number)):
            return {}
        values = self._select_values(SELECT_GROUP, (int(table), number))
        if sum(self._index.has_key(table, number, name) for name in values) != expected_count:
            raise DatabaseDamagedError(f"a row of {table.name} {number} is missing")
        return values

    def list_names(self, table: Table, number: int) -> list[bytes]:
        if table is Table.BLOB:
            return self._blobs.list_names(number)
        if not (expected_count := self._index.count_names(table, number)):
            return []
        with translate_errors(self._path):
            rows = self._read_cursor.execute(SELECT_NAMES, (int(table), number)).fetchall()
        names = list({name for (name,) in rows if self._index.has_key(table, number, name)})
        if len(names) != expected_count:
            raise DatabaseDamagedError(f"a row of {table.name} {number} is missing")
        return names

    def start_write(self, batch: WriteBatch, on_done: Callable[[Exception | None], None]) -> None:
        """Commit and fsync `batch`, then call `on_done` with the exception, if any.

        At most one write is outstanding. After `StorageUnavailableError`, retry the same batch.
        """
        batch, blob_batch = split_batch(batch)
        self._blobs.remove_names(blob_batch)
        blob_count = self._blobs.count_names() + len(self._blobs.list_new_keys(blob_batch))
        is_erasure = any(key.table is Table.VOTE_IDS for key in batch.rows)
        for table, start in batch.discards.items():
            self._index.discard_keys(table, start)
            is_erasure |= table in _VOTE_TABLES
        for key in batch.deletions:
            if self._index.has_key(*key):
                self._index.remove_key(*key)
                is_erasure |= key.table in _VOTE_TABLES
        for table, limit in batch.truncations.items():
            key_count = self._index.key_count
            self._index.truncate_table(table, limit)
            is_erasure |= table in _VOTE_TABLES and self._index.key_count < key_count
        new_keys = [
            key
            for key in batch.rows
            if key.number >= batch.truncations.get(key.table, key.number)
            and not self._index.has_key(*key)
        ]
        row_count = self._index.key_count + len(new_keys)
        heights = (key.number for key in batch.rows if key.table is Table.DECISION)
        commit_count = max(self.commit_count, self._marked_count) + 1
        decided_height = max([self._index.find_last_number(Table.DECISION), *heights])
        record = CommitRecord(commit_count, decided_height)
        header = Header(
            self.format_version,
            self._owner,
            row_count,
            record.commit_count,
            self._checkpointer.checkpoint_count,
            self._first_header.stamp if self._markers is None else self._markers.stamp,
        )

        def commit() -> None:
            self._checkpointer.is_due |= is_erasure
            with translate_errors(self._path):
                self._check_files()  # first, so that a copy in their place is not modified
                if self._is_upgrading:
                    erase_free_pages(self._write_cursor)
                    self._is_upgrading, self._checkpointer.is_due = False, True
                self._blobs.write_files(blob_batch)
                commit_batch(self._write_cursor, batch, header)
                self._check_files()
                self._counter.write_record(record, blob_count, header.format_version)
                if self._markers is not None:
                    self._markers.write_record(record)
                self._checkpointer.run_due_checkpoint(record.commit_count)
                self._blobs.delete_files(blob_batch)  # after the decision that allows it

        def finish_write(error: Exception | None) -> None:
            if error is None:
                self.commit_count, self._is_writing = commit_count, False
                self._blobs.add_names(blob_batch)
                for key in new_keys:
                    self._index.add_key(*key)
                self._deleted_height = min(decided_height, self._find_erased_height())
                # Until a checkpoint, the WAL still has the deleted rows.
                limit = self.erased_height if self._checkpointer.is_due else decided_height
                self.erased_height = min(limit, self._deleted_height)
            on_done(error)

        self._is_writing = True
        self._thread.submit_job(commit, finish_write)

    def verify_files(self) -> None:
        """Raise `DatabaseDamagedError` if the files were deleted, replaced or overwritten."""
        with translate_errors(self._path):
            self._check_files()

    def discard_missing_blobs(self) -> bool:
        """Stop listing the blobs whose files have disappeared. Return whether a listing changed."""
        return self._blobs.discard_missing_names()

    def retry_checkpoint(self) -> None:
        """Finish an erasure that a reader has blocked, since an idle peer has no next commit."""
        commit_count, is_erased = self.commit_count, False

        def run_checkpoint() -> None:
            nonlocal is_erased
            self._checkpointer.run_due_checkpoint(commit_count)
            is_erased = not self._checkpointer.is_due

        def finish_checkpoint(_: Exception | None) -> None:
            if is_erased:  # after an error, the next commit reports it
                self.erased_height = self._deleted_height

        if self._checkpointer.is_due and not self._is_writing:
            self._thread.submit_job(run_checkpoint, finish_checkpoint)

    def _sync_copied_files(self) -> None:
        """Closing another descriptor of these two files would release SQLite's locks."""
        self._eraser.sync_file()
        sync_peer_directory(self._path.parent, [self._path, Path(f"{self._path}-shm")])

    def _find_erased_height(self) -> int:
        open_height = self._index.find_last_number(Table.DECISION) + 1
        return (
            min(open_height, self._index.find_first_named_number(Table.FRAGMENT, open_height)) - 1
        )

    def _select_values(self, query: str, key_prefix: tuple[Any, ...]) -> dict[bytes, bytes]:
        with translate_errors(self._path):
            rows = self._read_cursor.execute(query, key_prefix).fetchall()
        for row in rows:
            verify_row(row)
        return {name: value for _, _, name, _, value in rows}

    def _check_files(self) -> None:
        """Writes to a file that has lost its name succeed, but the next process finds none."""
        for file, state in self._file_states.items():
            if not _is_same_file(file, state):
                raise DatabaseDamagedError(f"{file} was deleted or replaced")
        if self._counter.read_record().commit_count < self.commit_count:
            self.commit_count += 1  # no mixture of the old and the new files may pass for intact
            raise DatabaseDamagedError(f"{self._path} was overwritten with an older copy")

    def _verify_database(self, main_commit_count: int | None) -> Header:
        if not (content := self._select_values(SELECT_ROW, HEADER_KEY).get(b"")):
            raise DatabaseDamagedError("the header row is missing")
        header = decode_header(self._path, content, self._owner)
        if header.lacks_checkpoint(main_commit_count):
            raise DatabaseDamagedError("the main file is older than its WAL requires")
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

    def _verify_commit_count(self, header: Header, minimum_commit_count: int) -> None:
        record = self._counter.read_record()
        # After a downgrade, release 0.1.0 continues from a backup and leaves the counter as it is.
        # The commits that it lacks no longer matter once it has decided their height.
        is_obsolete = header.format_version == 1 and self._decided_height > record.decided_height
        if is_obsolete and not record.decided_height:  # formats 2 and 3 record no height
            is_obsolete = not measure_wal(self._path)
        count = max(minimum_commit_count, 0 if is_obsolete else record.commit_count)
        if header.commit_count < count:
            raise DatabaseDamagedError(f"there are {header.commit_count} commits; expected {count}")

    def _enable_wal(self) -> None:
        """A restored backup may be in rollback mode, in which a power loss can undo a commit."""
        (mode,) = self._writer.execute("PRAGMA journal_mode = WAL").fetchone()
        if mode != b"wal":
            raise StorageUnavailableError(f"{self._path}: the file system does not support a WAL")
