"""File operations that survive a power loss."""

import fcntl
import os
import sys
from pathlib import Path

PRIVATE_FILE_MODE = 0o600
PRIVATE_DIRECTORY_MODE = 0o700


def write_new_file(path: Path, content: bytes, mode: int = PRIVATE_FILE_MODE) -> None:
    """Create `path`, which must not exist, and fsync it. The caller syncs its directory."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        file.write(content)
        file.flush()
        _sync_descriptor(file.fileno())


def sync_directory(path: Path) -> None:
    """Make the creation, renaming and deletion of the entries of `path` durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        _sync_descriptor(descriptor)
    finally:
        os.close(descriptor)


def _sync_descriptor(descriptor: int) -> None:
    if sys.platform == "darwin":  # there, fsync does not flush the drive's cache
        fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
    else:
        os.fsync(descriptor)
