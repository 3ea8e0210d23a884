"""The disk space of many peer directories: check it first, and store their genesis once."""

import contextlib
import os
from pathlib import Path

from tallynet.errors import OperatorError
from tallynet.runtime.directory import GENESIS_NAME
from tallynet.runtime.files import PUBLIC_FILE_MODE, create_file

MINIMUM_SHARED_BYTES = 65_536  # the genesis of about 1,000 peers
# Below the link limit of each common file system. It also bounds what one bad sector damages.
MAX_LINK_COUNT = 1_000
_READ_ONLY_MODE = 0o444
_MANIFEST_BYTES_PER_PEER = 320  # also its entry in `peers/`


class GenesisWriter:
    """Writes a large genesis as hard links. 40,000 copies would take over 100 GB."""

    def __init__(self, content: bytes) -> None:
        self.content = content
        self._source: Path | None = None

    def write_copy(self, path: Path) -> None:
        if len(self.content) < MINIMUM_SHARED_BYTES:
            create_file(path, self.content, PUBLIC_FILE_MODE)
            return
        if self._source is not None and self._source.stat().st_nlink < MAX_LINK_COUNT:
            with contextlib.suppress(PermissionError):  # the file system has no hard links
                os.link(self._source, path)
                return
        create_file(path, self.content, _READ_ONLY_MODE)
        self._source = path


def require_space(first_peer_path: Path, remaining_count: int, target: Path) -> None:
    """Raise unless `remaining_count` more directories like `first_peer_path` fit its disk."""
    disk = os.statvfs(first_peer_path)
    byte_count = file_count = 0
    for path in (first_peer_path, *first_peer_path.rglob("*")):
        status = path.stat()
        is_shared = path.name == GENESIS_NAME and status.st_size >= MINIMUM_SHARED_BYTES
        copy_count = remaining_count // MAX_LINK_COUNT + 1 if is_shared else remaining_count
        byte_count += copy_count * status.st_blocks * 512
        file_count += copy_count
    byte_count += remaining_count * _MANIFEST_BYTES_PER_PEER
    # A total of 0 means that the file system has no such limit.
    if disk.f_blocks and byte_count > (free_bytes := disk.f_bavail * disk.f_frsize):
        raise OperatorError(
            f"too little disk space: {target} needs about {byte_count / 2**20:,.1f} MiB for "
            f"{remaining_count + 1} peers, and {free_bytes / 2**20:,.1f} MiB are free"
        )
    if disk.f_files and file_count > disk.f_favail:
        raise OperatorError(
            f"too few inodes: {target} needs about {file_count} for {remaining_count + 1} peers, "
            f"and {disk.f_favail} are free"
        )
