"""The part of a signer's ledger that has the phones with tickets. It changes in place."""

import contextlib
import hashlib
import sqlite3
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Member
from tallynet.runtime.files import PRIVATE_FILE_MODE, is_existing_path

PHONE_LEDGER_NAME = "phones.sqlite"
_SCHEMA = """
PRAGMA synchronous = EXTRA;
PRAGMA cache_size = -65536;
CREATE TABLE IF NOT EXISTS phones (
    voter INTEGER PRIMARY KEY, public_key BLOB NOT NULL, cohort TEXT NOT NULL
);
CREATE INDEX IF NOT EXISTS phones_by_key ON phones (public_key);
CREATE TABLE IF NOT EXISTS merged (id INTEGER PRIMARY KEY, decision_hash BLOB NOT NULL);
"""


class PhoneRow(NamedTuple):
    voter: int
    public_key: bytes  # the SHA-256 of its signing key
    cohort: str


def has_ticket_key(member: Member) -> bool:
    return member.public_key == hashlib.sha256(member.signing_key).digest()


class PhoneLedger:
    """The first write creates the file. The caller holds the directory's lock."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None

    def find_phone(self, public_key: bytes) -> PhoneRow | None:
        """A restored ledger can have given a key two indices. Return the row of the higher one."""
        rows = self._select_rows("public_key = ? ORDER BY voter DESC LIMIT 1", public_key)
        return rows[0] if rows else None

    def list_phones(self, first_index: int, stop_index: int) -> list[PhoneRow]:
        return self._select_rows("voter >= ? AND voter < ?", first_index, stop_index)

    def find_last_index(self, indices: range) -> int:
        """Return the highest of `indices` that has a row, or -1."""
        condition = "voter >= ? AND voter < ? ORDER BY voter DESC LIMIT 1"
        rows = self._select_rows(condition, indices.start, indices.stop)
        return rows[0].voter if rows else -1

    def write_phones(self, rows: Iterable[PhoneRow]) -> None:
        self._connect().executemany("INSERT OR REPLACE INTO phones VALUES (?, ?, ?)", rows)

    def delete_phone(self, index: int) -> None:
        self._connect().execute("DELETE FROM phones WHERE voter = ?", (index,))

    def read_merged_hash(self) -> bytes:
        """Return that of the last decision whose phones the file has, or no bytes."""
        if self._connection is None and not is_existing_path(self._path):
            return b""
        row = self._connect().execute("SELECT decision_hash FROM merged").fetchone()
        return bytes(row[0]) if row else b""

    def write_merged_hash(self, decision_hash: bytes) -> None:
        self._connect().execute("INSERT OR REPLACE INTO merged VALUES (0, ?)", (decision_hash,))

    def commit_changes(self) -> None:
        if self._connection is not None:
            self._connection.commit()

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _select_rows(self, condition: str, *values: object) -> list[PhoneRow]:
        if self._connection is None and not is_existing_path(self._path):
            return []
        cursor = self._connect().execute(f"SELECT * FROM phones WHERE {condition}", values)
        return list(map(PhoneRow._make, cursor))

    def _connect(self) -> sqlite3.Connection:
        if self._connection is None:
            self._path.touch(PRIVATE_FILE_MODE)
            self._connection = sqlite3.connect(self._path)
            self._connection.executescript(_SCHEMA)
        return self._connection


@contextlib.contextmanager
def open_phone_ledger(directory: Path) -> Iterator[PhoneLedger]:
    """Changes that the block has not committed are discarded."""
    path = directory / PHONE_LEDGER_NAME
    try:
        with contextlib.closing(PhoneLedger(path)) as ledger:
            yield ledger
    except sqlite3.Error as error:
        raise OperatorError(f"{path}: {error}") from error
