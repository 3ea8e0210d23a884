"""An acceptor's commit count in `/var/tmp`, which no rollback of its volume changes.

A higher count than the database's reveals such a rollback. An equal count that was written since
this machine or container started is the only proof that the disk is current. Without a record, a
peer counts as restarted, so the deletion of one can cost availability, and never safety.

Each user has a record of its own, and reads those of the others, because a restore can change the
directory's owner.
"""

import contextlib
import hashlib
import hmac
import os
import stat
import struct
import time
from collections.abc import Iterator
from pathlib import Path

from tallynet.runtime.commit_counter import (
    RECORD_BYTES,
    CommitRecord,
    read_commit_record,
    write_commit_record,
)
from tallynet.runtime.database import Owner
from tallynet.runtime.files import PUBLIC_FILE_MODE

HOST_DIRECTORY = Path("/var/tmp")
MAX_BOOT_TIME_CHANGE_SECONDS = 2.0
_RECORD_MODE = PUBLIC_FILE_MODE | stat.S_ISVTX  # systemd-tmpfiles deletes no sticky file
# After the counts: the Unix time at which the monotonic clock was 0, which changes in a resumed
# snapshot of the machine once its clock is set; an HMAC, which proves that the record's user has
# had the peer's private key; and the result of `read_boot_digest`.
_TRAILER = struct.Struct("<d32s32s")


def get_record_path(peer_path: Path, owner: Owner) -> Path:
    """A copy of the directory under another path, or of another user, has another record."""
    return HOST_DIRECTORY / f"{_compute_prefix(peer_path, owner)}{_get_user_id(peer_path)}"


def read_boot_digest() -> bytes | None:
    """Identify this start of the machine or container; None if the platform cannot.

    A container has its host's boot id, and `/var/tmp` can be part of its snapshot. But each start
    mounts a new `/dev/shm`, whose file system id is random since Linux 5.13.
    """
    try:
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
        file_system_id = os.statvfs("/dev/shm").f_fsid
    except OSError:
        return None
    return hashlib.sha256(f"{boot_id}{file_system_id}".encode()).digest()


def create_host_record(peer_path: Path, owner: Owner, private_key: bytes) -> None:
    """Vouch for the disk of a peer that has never run."""
    with contextlib.closing(HostRecord(peer_path, owner, private_key)) as record:
        record.write_record(CommitRecord())


class HostRecord:
    """It does nothing if `HOST_DIRECTORY` is not writable, or another user has taken the name."""

    def __init__(self, peer_path: Path, owner: Owner, private_key: bytes) -> None:
        self._path, self._user_id = get_record_path(peer_path, owner), _get_user_id(peer_path)
        self._prefix, self._private_key = _compute_prefix(peer_path, owner), private_key
        self._proof = self._compute_proof(self._user_id)
        self._boot_digest = read_boot_digest()
        self._descriptor = self._open_file()

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)

    def read_records(self) -> Iterator[CommitRecord]:
        """Yield the records of all users. Anyone can create such a name, also for a FIFO."""
        if self._descriptor is not None:
            yield read_commit_record(self._descriptor)
        for path in HOST_DIRECTORY.glob(f"{self._prefix}*"):
            with contextlib.suppress(OSError), contextlib.ExitStack() as resources:
                descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
                resources.callback(os.close, descriptor)
                _, proof, _ = _read_trailer(descriptor)
                if hmac.compare_digest(proof, self._compute_proof(os.fstat(descriptor).st_uid)):
                    yield read_commit_record(descriptor)

    def read_count_of_this_boot(self) -> int | None:
        """Return None unless this user's record was written since the machine started."""
        if self._descriptor is None:
            return None
        boot_time, _, boot_digest = _read_trailer(self._descriptor)
        has_same_clock = abs(boot_time - _read_boot_time()) <= MAX_BOOT_TIME_CHANGE_SECONDS
        if has_same_clock and boot_digest == self._boot_digest:
            return read_commit_record(self._descriptor).commit_count
        return None

    def write_record(self, record: CommitRecord) -> None:
        if self._descriptor is None:
            return
        if not os.fstat(self._descriptor).st_nlink and (new := self._open_file()) is not None:
            os.close(self._descriptor)
            self._descriptor = new
        trailer = _TRAILER.pack(_read_boot_time(), self._proof, self._boot_digest or b"")
        try:
            write_commit_record(self._descriptor, record)
            os.pwrite(self._descriptor, trailer, RECORD_BYTES)
        except OSError:  # its file system is full; an empty record proves nothing
            with contextlib.suppress(OSError):
                os.ftruncate(self._descriptor, 0)

    def _open_file(self) -> int | None:
        try:
            # In a sticky directory, even root may not open another user's file with `O_CREAT`.
            with (
                contextlib.suppress(FileExistsError),
                open(os.open(self._path, os.O_CREAT | os.O_EXCL, PUBLIC_FILE_MODE)) as file,
            ):
                os.fchown(file.fileno(), self._user_id, -1)
            descriptor = os.open(self._path, os.O_RDWR | os.O_NOFOLLOW)
        except OSError:
            return None
        if (status := os.fstat(descriptor)).st_uid == self._user_id and status.st_nlink == 1:
            with contextlib.suppress(OSError):  # BSD reserves the sticky bit of files for root
                os.fchmod(descriptor, _RECORD_MODE)  # regardless of the umask
            return descriptor
        os.close(descriptor)
        return None

    def _compute_proof(self, user_id: int) -> bytes:
        return hmac.digest(self._private_key, f"{self._prefix}{user_id}".encode(), "sha256")


def _compute_prefix(peer_path: Path, owner: Owner) -> str:
    name = hashlib.sha256(repr((tuple(owner), os.fsencode(peer_path.resolve()))).encode())
    return f"tallynet-{name.hexdigest()[:32]}-"


def _get_user_id(peer_path: Path) -> int:
    """Root uses the records of the user who normally runs the peer, and so owns its directory."""
    return os.geteuid() or (peer_path.stat().st_uid if peer_path.exists() else 0)


def _read_trailer(descriptor: int) -> tuple[float, bytes, bytes]:
    content = os.pread(descriptor, _TRAILER.size, RECORD_BYTES)
    return _TRAILER.unpack(content.ljust(_TRAILER.size, b"\0"))


def _read_boot_time() -> float:
    return time.time() - time.monotonic()
