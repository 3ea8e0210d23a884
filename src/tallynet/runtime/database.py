"""The SQLite file format: one key-value table with a checksum for each row, and a header row."""

import contextlib
import sqlite3
import struct
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct

from tallynet.errors import OperatorError
from tallynet.protocol.interface import WriteBatch
from tallynet.protocol.versions import NEWEST_VERSION, OLDEST_VERSION, ReleaseTooOldError
from tallynet.runtime.page_eraser import MAX_PAGE_COUNT

DATABASE_NAME = "peer.sqlite"
MINIMUM_SQLITE_VERSION = (3, 36)  # `serialize`; UPSERT needs 3.24
# The header is a row, not `PRAGMA user_version`, so that the checksum distinguishes a damaged
# version number from a newer one. Every format version must keep this row readable.
HEADER_KEY = (-1, 0, b"")

# A rowid table: in a WITHOUT ROWID table, a key comparison loads the whole value.
_SCHEMA = """
CREATE TABLE entries (
    kind INTEGER NOT NULL,
    number INTEGER NOT NULL,
    name BLOB NOT NULL,
    checksum INTEGER NOT NULL,
    value BLOB NOT NULL,
    PRIMARY KEY (kind, number, name)
)
"""
_UPSERT = """
INSERT INTO entries VALUES (?, ?, ?, ?, ?)
ON CONFLICT (kind, number, name) DO UPDATE SET checksum = excluded.checksum, value = excluded.value
"""
SELECT_ALL = "SELECT kind, number, name, checksum, value FROM entries"
SELECT_GROUP = f"{SELECT_ALL} WHERE kind = ? AND number = ?"
SELECT_NAMES = "SELECT name FROM entries WHERE kind = ? AND number = ?"
SELECT_ROW = f"{SELECT_GROUP} AND name = ?"
_PRAGMAS = (
    "synchronous = FULL",  # fsync the WAL in every commit
    "fullfsync = ON",  # on macOS, fsync alone does not flush the drive's cache
    "cache_size = -256",  # KiB
    "journal_size_limit = 4194304",  # shrink the WAL again after a large transaction
    "cell_size_check = ON",  # detect a damaged page before modifying it
    "secure_delete = ON",  # overwrite the pages of expired votes
    f"max_page_count = {MAX_PAGE_COUNT}",  # 893 GB
    "wal_autocheckpoint = 0",  # `Storage` runs the checkpoints, and records them in the header
    "temp_store = MEMORY",  # write nothing outside state/
)
# SQLITE_ERROR means that the schema is not ours, because every statement is a constant.
_DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_FILE_VERSION_OFFSET = 18
_FILLER_PAGE_COUNT = 256
_KEY_PREFIX = struct.Struct("<qqQ")

RowKey = tuple[int, int, bytes]


class DatabaseDamagedError(Exception):
    """A read did not return what was committed. SQLite reports an `EIO` in this way too."""


class StorageUnavailableError(OperatorError):
    """The file system refused an operation. The stored data is intact, and a retry may succeed."""


class Owner(NamedTuple):
    genesis_digest: bytes
    peer: int


class Header(Struct, frozen=True):
    # It follows the cluster version. An earlier format is read as it is. Every commit writes the
    # header, so the version rises with the first row that an earlier release could misread.
    format_version: int
    owner: Owner
    row_count: int  # without the header row; it reveals a row that has disappeared
    commit_count: int = 0  # format 1 has none
    # The commits that the main file has without its WAL, at least. Formats 1 to 3 have none.
    checkpoint_count: int = 0
    stamp: str = ""  # of the files that the last commit went to; see `RollbackMarkers`

    def lacks_checkpoint(self, main_commit_count: int | None) -> bool:
        """An older main file under this WAL has old versions of rows, with valid checksums."""
        return main_commit_count is not None and main_commit_count < self.checkpoint_count


def decode_header(path: Path, content: bytes, owner: Owner) -> Header:
    """Raise `OperatorError` for the header of a later release, another peer or another network."""
    fields = msgspec.msgpack.decode(content)
    if (version := fields["format_version"]) > NEWEST_VERSION:
        raise ReleaseTooOldError(f"{path} has format", version)
    header = msgspec.convert(fields, Header)
    if header.owner != owner:
        raise OperatorError(
            f"{path} belongs to {_describe_owner(header.owner)}; expected {_describe_owner(owner)}"
        )
    return header


def verify_file_version(path: Path) -> None:
    """SQLite opens a file with an unknown version read-only, so every commit would fail.

    Call it only while this process has no connection: closing a file releases its POSIX locks.
    """
    with path.open("rb") as file:
        if file.read(_FILE_VERSION_OFFSET + 1)[_FILE_VERSION_OFFSET:] > b"\x02":
            raise DatabaseDamagedError("the version in the SQLite file header is invalid")


def read_main_commit_count(path: Path, owner: Owner) -> int | None:
    """Return the commit count of the main file without its WAL, or None if it cannot be read.

    SQLite applies a WAL to whichever file has the name `path`, and the WAL's header row then hides
    the file's. This raises like `decode_header`. As for `verify_file_version`, no connection may be
    open. An interrupted checkpoint leaves a main file that is readable only with its WAL.
    """
    uri = f"{path.absolute().as_uri()}?immutable=1"
    with (
        contextlib.suppress(DatabaseDamagedError),
        translate_errors(path),
        contextlib.closing(sqlite3.connect(uri, uri=True)) as connection,
    ):
        connection.text_factory = bytes
        if (row := connection.execute(SELECT_ROW, HEADER_KEY).fetchone()) and is_row_intact(row):
            return decode_header(path, row[-1], owner).commit_count
    return None


def connect_database(path: Path, *, is_writable: bool) -> sqlite3.Connection:
    """A read-only connection leaves the WAL as it is, even the frames that SQLite ignores."""
    _require_sqlite_version()
    # With psow=0, SQLite repeats the last frame of each commit up to a sector boundary. A torn
    # write at the end of the WAL then cannot damage a commit that was fsynced.
    uri = f"{path.absolute().as_uri()}?psow=0&mode={'rw' if is_writable else 'ro'}"
    connection = sqlite3.connect(uri, uri=True, check_same_thread=False)
    connection.text_factory = bytes
    try:
        for pragma in _PRAGMAS:
            connection.execute(f"PRAGMA {pragma}").fetchall()
    except BaseException:
        connection.close()
        raise
    return connection


@contextlib.contextmanager
def translate_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise StorageUnavailableError(f"{error.filename or path}: {error.strerror}") from error
    except UnicodeDecodeError as error:  # SQLite's message quotes a damaged schema
        raise DatabaseDamagedError("the schema is not valid UTF-8") from error
    except sqlite3.DatabaseError as error:
        if getattr(error, "sqlite_errorcode", 0) & 0xFF in _DAMAGE_CODES:
            raise DatabaseDamagedError(str(error)) from error
        if isinstance(error, sqlite3.OperationalError):
            raise StorageUnavailableError(f"{path}: {error}") from error
        raise


def compute_checksum(kind: int, number: int, name: bytes, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(_KEY_PREFIX.pack(kind, number, len(name)) + name))


def is_row_intact(row: tuple[Any, ...]) -> bool:
    kind, number, name, checksum, value = row
    # SQLite stores a type with each value, so damage can change the type.
    return (
        isinstance(kind, int)
        and isinstance(number, int)
        and isinstance(name, bytes)
        and isinstance(value, bytes)
        and checksum == compute_checksum(kind, number, name, value)
    )


def verify_row(row: tuple[Any, ...]) -> None:
    if not is_row_intact(row):
        raise DatabaseDamagedError("a row does not match its checksum")


def create_table(connection: sqlite3.Connection) -> None:
    connection.execute(_SCHEMA)


def write_rows(cursor: sqlite3.Cursor, rows: Iterable[tuple[RowKey, bytes]]) -> None:
    cursor.executemany(
        _UPSERT,
        (
            (int(kind), number, name, compute_checksum(kind, number, name, value), value)
            for (kind, number, name), value in rows
        ),
    )


def commit_batch(cursor: sqlite3.Cursor, batch: WriteBatch, header: Header) -> None:
    """Apply `batch` and store `header` in one transaction."""
    with cursor.connection:
        for table, start in batch.discards.items():
            cursor.execute(
                "DELETE FROM entries WHERE kind = ? AND number >= ?", (int(table), start)
            )
        cursor.executemany(
            "DELETE FROM entries WHERE kind = ? AND number = ? AND name = ?",
            ((int(table), number, name) for table, number, name in batch.deletions),
        )
        write_rows(cursor, [(HEADER_KEY, msgspec.msgpack.encode(header)), *batch.rows.items()])
        for table, limit in batch.truncations.items():
            cursor.execute("DELETE FROM entries WHERE kind = ? AND number < ?", (int(table), limit))


def replace_stamp(connection: sqlite3.Connection, stamp: str) -> None:
    """Commit the header with another `stamp`. Its format and its commit count stay."""
    if (row := connection.execute(SELECT_ROW, HEADER_KEY).fetchone()) is None:
        raise DatabaseDamagedError("the header row is missing")
    verify_row(row)
    content = msgspec.msgpack.encode(msgspec.msgpack.decode(row[-1]) | {"stamp": stamp})
    with connection:
        write_rows(connection.cursor(), [(HEADER_KEY, content)])


def erase_free_pages(cursor: sqlite3.Cursor) -> None:
    """Overwrite the pages that formats 1 to 3 have freed, by filling and freeing them again."""
    (page_bytes,) = cursor.execute("PRAGMA page_size").fetchone()
    (free_count,) = cursor.execute("PRAGMA freelist_count").fetchone()
    sizes = [
        min(count, _FILLER_PAGE_COUNT) * page_bytes
        for count in range(free_count, 0, -_FILLER_PAGE_COUNT)
    ]
    with cursor.connection:
        cursor.executemany(
            "INSERT INTO entries VALUES (-2, ?, x'', 0, zeroblob(?))", enumerate(sizes)
        )
        cursor.execute("DELETE FROM entries WHERE kind = -2")


def build_database_image(owner: Owner, batch: WriteBatch) -> bytes:
    """Return the bytes of a database file that holds the rows of `batch`."""
    _require_sqlite_version()
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        create_table(connection)
        header = Header(OLDEST_VERSION, owner, len(batch.rows))
        commit_batch(connection.cursor(), batch, header)
        image = connection.serialize()
    # File format versions 2, 2 select WAL mode. An in-memory database cannot enter
    # that mode, and switching at the first start would cost several fsyncs.
    return image[:_FILE_VERSION_OFFSET] + b"\x02\x02" + image[_FILE_VERSION_OFFSET + 2 :]


def _describe_owner(owner: Owner) -> str:
    return f"peer {owner.peer} of network {owner.genesis_digest.hex()[:16]}"


def _require_sqlite_version() -> None:
    if sqlite3.sqlite_version_info < MINIMUM_SQLITE_VERSION or not hasattr(
        sqlite3.Connection, "serialize"
    ):
        raise OperatorError(
            f"this Python uses SQLite {sqlite3.sqlite_version}; expected a Python that is built "
            f"with SQLite {'.'.join(map(str, MINIMUM_SQLITE_VERSION))} or later"
        )
