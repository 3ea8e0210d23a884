"""A record of the number of commits, outside the database.

SQLite ends its WAL at the first frame with a wrong checksum, and takes a missing WAL for an empty
one. Neither is an error to it, so without this record, fsynced commits could vanish unnoticed.

The record is synced after its commit, and before the peer acts on that commit. It can therefore be
too low only by a commit that had no effect, and never too high.

From format 8 on, the number of blob files follows it, so that `peer backup` notices a deleted one.
"""

import fcntl
import os
import struct
from pathlib import Path
from typing import NamedTuple

from tallynet.errors import OperatorError
from tallynet.protocol.versions import VERSION_8
from tallynet.runtime.files import PRIVATE_FILE_MODE

_FIELD = struct.Struct("<qq")  # a value and its bitwise complement
RECORD_BYTES = 2 * _FIELD.size


class CommitRecord(NamedTuple):
    commit_count: int = 0
    decided_height: int = 0  # of the highest stored decision; formats 2 and 3 do not record it


def read_commit_record(descriptor: int) -> CommitRecord:
    """A field that is absent or damaged is 0."""
    return CommitRecord(*_read_fields(descriptor, RECORD_BYTES))


def read_blob_count(descriptor: int) -> int:
    """Return 0 if the last commit has a format below 8, which writes only the record."""
    commit_count, _, blob_commit_count, blob_count = _read_fields(descriptor, 2 * RECORD_BYTES)
    return blob_count if blob_commit_count == commit_count else 0


def write_commit_record(descriptor: int, record: CommitRecord) -> None:
    _write_fields(descriptor, *record)


def _read_fields(descriptor: int, byte_count: int) -> list[int]:
    fields = _FIELD.iter_unpack(os.pread(descriptor, byte_count, 0).ljust(byte_count, b"\0"))
    return [value if value == ~complement else 0 for value, complement in fields]


def _write_fields(descriptor: int, *values: int) -> None:
    os.pwrite(descriptor, b"".join(_FIELD.pack(value, ~value) for value in values), 0)


def get_counter_path(database_path: Path) -> Path:
    return Path(f"{database_path}-commits")


class CommitCounter:
    """It also locks the database, which links can make part of two peer directories."""

    def __init__(self, database_path: Path) -> None:
        path = get_counter_path(database_path)
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DSYNC, PRIVATE_FILE_MODE)
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self.close()
            raise OperatorError(f"another process is running a peer on {database_path}") from None

    def close(self) -> None:
        os.close(self._descriptor)

    def read_record(self) -> CommitRecord:
        return read_commit_record(self._descriptor)

    def write_record(self, record: CommitRecord, blob_count: int, format_version: int) -> None:
        blob_fields = (record.commit_count, blob_count) if format_version >= VERSION_8 else ()
        _write_fields(self._descriptor, *record, *blob_fields)
