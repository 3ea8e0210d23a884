"""Copies the intact rows of a damaged database to a new one."""

import contextlib
import shutil
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from tallynet.protocol.environment.disk import WIPED_HEIGHT_KEY, raise_wiped_height
from tallynet.protocol.environment.disk_record import DISK_RECORD_KEY, reset_degraded_height
from tallynet.protocol.interface import WriteBatch
from tallynet.protocol.versions import OLDEST_VERSION
from tallynet.runtime.database import (
    HEADER_KEY,
    SELECT_ALL,
    SELECT_ROW,
    DatabaseDamagedError,
    Header,
    Owner,
    RowKey,
    build_database_image,
    commit_batch,
    connect_database,
    create_table,
    decode_header,
    is_row_intact,
    read_main_commit_count,
    translate_errors,
    write_rows,
)
from tallynet.runtime.files import create_staging_directory

# SQLite answers this from the index of the primary key, which is a second copy of every key.
_SELECT_KEYS = "SELECT kind, number, name FROM entries ORDER BY kind, number, name"
_PAGE_SIZE_FIELD, _PAGE_COUNT_FIELD = slice(16, 18), slice(28, 32)  # of the SQLite file header


def salvage_database(
    source: Path, destination: Path, owner: Owner, commit_count: int
) -> int | None:
    """Write and fsync the new `destination`. `source` should have had `commit_count` commits.

    Return the number of lost rows. It is None if they are unknown, and the peer then counts as one
    that has lost its disk, although it keeps the other rows.
    """
    with contextlib.ExitStack() as resources:
        if not _has_intact_row(source):
            source = resources.enter_context(_copy_with_new_schema(source, owner))
        main_commit_count = read_main_commit_count(source, owner)
        target = resources.enter_context(contextlib.closing(sqlite3.connect(destination)))
        target.executescript("PRAGMA journal_mode = MEMORY; PRAGMA fullfsync = ON; BEGIN")
        create_table(target)
        reader = _IntactRowReader(source)
        resources.callback(reader.close)
        write_rows(target.cursor(), reader.iterate_rows())

        def take_value(key: RowKey) -> bytes | None:
            row = target.execute(SELECT_ROW, key).fetchone()
            target.execute("DELETE FROM entries WHERE kind = ? AND number = ? AND name = ?", key)
            return None if row is None else bytes(row[-1])

        lost_keys, rows, stamp, version = None, {}, "", OLDEST_VERSION
        if content := take_value(HEADER_KEY):
            header = decode_header(source, content, owner)
            version = max(version, header.format_version)
            is_mixed = header.lacks_checkpoint(main_commit_count)
            if header.commit_count >= commit_count and not is_mixed:
                lost_keys = reader.find_lost_keys(header.row_count + 1)
            commit_count, stamp = max(commit_count, header.commit_count), header.stamp
        if lost_keys is not None and DISK_RECORD_KEY in lost_keys:
            lost_keys = None  # it may have said that the disk is a copy
        if (marker := take_value(WIPED_HEIGHT_KEY)) and lost_keys is not None:
            rows[WIPED_HEIGHT_KEY] = raise_wiped_height(marker, reader.intact_keys, lost_keys)
        if record := take_value(DISK_RECORD_KEY):
            rows[DISK_RECORD_KEY] = reset_degraded_height(record)
        row_count = target.execute("SELECT count(*) FROM entries").fetchone()[0] + len(rows)
        header = Header(version, owner, row_count, commit_count, stamp=stamp)
        commit_batch(target.cursor(), WriteBatch(rows, {}), header)
        target.execute("PRAGMA journal_mode = WAL")
    return None if lost_keys is None else len(lost_keys)


def _has_intact_row(path: Path) -> bool:
    with contextlib.closing(_IntactRowReader(path)) as reader:
        return next(reader.iterate_rows(), None) is not None


@contextlib.contextmanager
def _copy_with_new_schema(path: Path, owner: Owner) -> Iterator[Path]:
    """SQLite reads no row if page 1 is damaged, or counts more pages than the file has.

    That page holds only the file header and the schema, which are the same in every database.
    """
    image = build_database_image(owner, WriteBatch({}, {}))
    page = bytearray(image[: int.from_bytes(image[_PAGE_SIZE_FIELD])])
    page[_PAGE_COUNT_FIELD] = bytes(4)  # SQLite then takes the size of the file
    with create_staging_directory(path.parent, path) as staging_path:
        with shutil.copyfile(path, staging_path / path.name).open("r+b") as file:
            file.write(page)
        with contextlib.suppress(FileNotFoundError):
            shutil.copyfile(f"{path}-wal", staging_path / f"{path.name}-wal")
        yield staging_path / path.name


class _IntactRowReader:
    """Reads the table, then through the index the rows that follow a damaged page of the table."""

    def __init__(self, path: Path) -> None:
        self.intact_keys: set[RowKey] = set()
        self._path = path
        self._indexed_keys: set[RowKey] = set()
        self._connection: sqlite3.Connection | None = None
        with contextlib.suppress(DatabaseDamagedError), translate_errors(path):
            self._connection = connect_database(path, is_writable=False)

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()

    def iterate_rows(self) -> Iterator[tuple[RowKey, bytes]]:
        yield from self._select_intact_rows(SELECT_ALL)
        self._indexed_keys = set(self._select_rows(_SELECT_KEYS))
        for key in self._indexed_keys - self.intact_keys:
            yield from self._select_intact_rows(SELECT_ROW, key)

    def find_lost_keys(self, key_count: int) -> set[RowKey] | None:
        """Return None unless the table or its index has all `key_count` keys."""
        if len(self.intact_keys) == key_count:
            return set()
        keys = {key for key in self._indexed_keys if tuple(map(type, key)) == (int, int, bytes)}
        is_index_intact = len(keys) == key_count and self.intact_keys <= keys
        return keys - self.intact_keys if is_index_intact else None

    def _select_intact_rows(
        self, query: str, parameters: tuple[Any, ...] = ()
    ) -> Iterator[tuple[RowKey, bytes]]:
        for row in filter(is_row_intact, self._select_rows(query, parameters)):
            self.intact_keys.add(row[:3])
            yield row[:3], row[-1]

    def _select_rows(self, query: str, parameters: tuple[Any, ...] = ()) -> Iterator[Any]:
        """Yield the rows before the first damage."""
        if self._connection is not None:
            with contextlib.suppress(DatabaseDamagedError), translate_errors(self._path):
                yield from self._connection.execute(query, parameters)
