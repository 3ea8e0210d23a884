"""The SQLite file format: one key-value table with a checksum for each row, and a header row."""

import contextlib
import sqlite3
import struct
import zlib
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
from msgspec import Struct

from tallynet.protocol.interface import WriteBatch

DATABASE_NAME = "peer.sqlite"
DATABASE_FORMAT_VERSION = 1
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
_KEY_PREFIX = struct.Struct("<qqQ")


class DatabaseDamagedError(Exception):
    """The database does not hold what was committed to it."""


class Owner(NamedTuple):
    genesis_digest: bytes
    peer: int


class Header(Struct, frozen=True):
    format_version: int
    owner: Owner
    row_count: int  # without the header row; it reveals a row that has disappeared


def compute_checksum(kind: int, number: int, name: bytes, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(_KEY_PREFIX.pack(kind, number, len(name)) + name))


def verify_row(kind: object, number: object, name: object, checksum: object, value: object) -> None:
    """Raise `DatabaseDamagedError` unless the row matches its checksum."""
    # SQLite stores a type with each value, so damage can change the type.
    if not (
        isinstance(kind, int)
        and isinstance(number, int)
        and isinstance(name, bytes)
        and isinstance(value, bytes)
        and checksum == compute_checksum(kind, number, name, value)
    ):
        raise DatabaseDamagedError("a row does not match its checksum")


def commit_batch(cursor: sqlite3.Cursor, batch: WriteBatch, header: Header) -> None:
    """Apply `batch` and store `header` in one transaction."""
    with cursor.connection:
        cursor.executemany(_UPSERT, _build_rows(batch, header))
        for table, limit in batch.truncations.items():
            cursor.execute("DELETE FROM entries WHERE kind = ? AND number < ?", (int(table), limit))


def build_database_image(owner: Owner, batch: WriteBatch) -> bytes:
    """Return the bytes of a database file that holds the rows of `batch`."""
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.execute(_SCHEMA)
        header = Header(DATABASE_FORMAT_VERSION, owner, len(batch.rows))
        commit_batch(connection.cursor(), batch, header)
        image = connection.serialize()
    # File format versions 2, 2 at offset 18 select WAL mode. An in-memory database cannot enter
    # that mode, and switching at the first start would cost several fsyncs.
    return image[:18] + b"\x02\x02" + image[20:]


def _build_rows(batch: WriteBatch, header: Header) -> Iterator[tuple[int, int, bytes, int, bytes]]:
    header_row = (HEADER_KEY, msgspec.msgpack.encode(header))
    for (table, number, name), value in (header_row, *batch.rows.items()):
        yield int(table), number, name, compute_checksum(table, number, name, value), value
