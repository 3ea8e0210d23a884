"""File metadata that `chown`, `chmod`, a rename and a remount keep, and that no copy keeps."""

import ctypes
import os
import struct
from pathlib import Path
from typing import NamedTuple

# From statx(2). Python has no binding for it.
_AT_FDCWD, _STATX_BTIME, _STATX_SUBVOL = -100, 0x800, 0x8000
_STATX = struct.Struct("=I76xqI68xQ88x")  # stx_mask, stx_btime, stx_subvol


class FileIdentity(NamedTuple):
    """A field is 0 if the kernel or the file system does not report it."""

    inode: int  # not sufficient, since ext4 gives a deleted file's number to the next new file
    birth_time_ns: int
    subvolume: int  # a Btrfs snapshot has the inodes and the birth times of its source


def read_file_identity(path: Path) -> FileIdentity:
    status, buffer = path.stat(), ctypes.create_string_buffer(_STATX.size)
    statx = getattr(ctypes.CDLL(None), "statx", None)
    if statx is None or statx(
        _AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME | _STATX_SUBVOL, buffer
    ):
        return FileIdentity(status.st_ino, int(getattr(status, "st_birthtime", 0) * 10**9), 0)
    mask, seconds, nanoseconds, subvolume = _STATX.unpack(buffer.raw)
    return FileIdentity(
        status.st_ino,
        seconds * 10**9 + nanoseconds if mask & _STATX_BTIME else 0,
        subvolume if mask & _STATX_SUBVOL else 0,
    )
