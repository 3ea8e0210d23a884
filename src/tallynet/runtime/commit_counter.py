"""A record of the number of commits, outside the database.

SQLite ends its WAL at the first frame with a wrong checksum, and takes a missing WAL for an empty
one. Neither is an error to it, so without this record, fsynced commits could vanish unnoticed.

The record is synced after its commit, and before the peer acts on that commit. It can therefore be
too low only by a commit that had no effect, and never too high.
"""

import fcntl
import os
import struct
from pathlib import Path
from typing import NamedTuple

from tallynet.errors import OperatorError
from tallynet.runtime.files import PRIVATE_FILE_MODE

_FIELD = struct.Struct("<qq")  # a value and its bitwise complement
RECORD_BYTES = 2 * _FIELD.size


class CommitRecord(NamedTuple):
    commit_count: int = 0
    decided_height: int = 0  # of the highest stored decision; formats 2 and 3 do not record it


def read_commit_record(descriptor: int) -> CommitRecord:
    """A field that is absent or damaged is 0."""
    content = os.pread(descriptor, RECORD_BYTES, 0).ljust(RECORD_BYTES, b"\0")
    fields = _FIELD.iter_unpack(content)
    return CommitRecord(*(value if value == ~complement else 0 for value, complement in fields))


def write_commit_record(descriptor: int, record: CommitRecord) -> None:
    os.pwrite(descriptor, b"".join(_FIELD.pack(value, ~value) for value in record), 0)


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

    def write_record(self, record: CommitRecord) -> None:
        write_commit_record(self._descriptor, record)
