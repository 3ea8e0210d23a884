"""A record of the number of commits, outside the database.

SQLite ends its WAL at the first frame with a wrong checksum, and takes a missing WAL for an empty
one. Neither is an error to it, so without this record, fsynced commits could vanish unnoticed.

The count is written after its commit is fsynced, and is not fsynced itself. After a power loss it
can therefore be too low or unreadable, but never too high.
"""

import fcntl
import os
import struct
from pathlib import Path

from tallynet.errors import OperatorError
from tallynet.runtime.files import PRIVATE_FILE_MODE

_RECORD = struct.Struct("<qq")  # the count and its bitwise complement


def get_counter_path(database_path: Path) -> Path:
    return Path(f"{database_path}-commits")


class CommitCounter:
    """It also locks the database, which links can make part of two peer directories."""

    def __init__(self, database_path: Path) -> None:
        path = get_counter_path(database_path)
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, PRIVATE_FILE_MODE)
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self.close()
            raise OperatorError(f"another process is running a peer on {database_path}") from None

    def close(self) -> None:
        os.close(self._descriptor)

    def read_count(self) -> int:
        content = os.pread(self._descriptor, _RECORD.size, 0).ljust(_RECORD.size, b"\0")
        count, complement = _RECORD.unpack(content)
        return int(count) if count == ~complement else 0

    def write_count(self, count: int) -> None:
        os.pwrite(self._descriptor, _RECORD.pack(count, ~count), 0)
