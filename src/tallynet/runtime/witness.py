"""Evidence, outside the database, of whether `state/` is the newest that its peer has written.

- `commits`, in the peer directory, has the count of commits. It reveals a restored `state/`.
- An acceptor's *boot record*, in memory, has the same count. It is the only proof that the disk is
  current, since no rollback of a volume changes it.
- A server's *host record* has that count too. Both reveal a peer directory or a volume that is
  restored to the same path on the same host, this one also after a reboot. Each user has records
  of its own, and reads those of the others, because a restore can change the directory's owner.
- The header row has a *stamp* of file metadata that no copy keeps. It reveals a copied directory,
  but not whether that was moved or restored.

The counts are written after their commit and before the peer acts on it. They are not synced.
"""

import contextlib
import errno
import hashlib
import hmac
import os
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.genesis import Member
from tallynet.runtime.commit_counter import (
    RECORD_BYTES,
    CommitRecord,
    read_commit_record,
    write_commit_record,
)
from tallynet.runtime.database import DATABASE_NAME, Header, Owner
from tallynet.runtime.files import PUBLIC_FILE_MODE, sync_directory, write_new_file

WITNESS_NAME = "commits"
STAMP_NAME = "stamp"  # in `state/`; it is never written, so its ctime stays until it is copied
BOOT_DIRECTORY = Path("/dev/shm")
HOST_DIRECTORY = Path("/var/tmp")
# After the counts, a boot record has the Unix time at which the monotonic clock was 0. That changes
# if the record outlives its boot, as in a resumed snapshot of the machine once its clock is set.
_BOOT_TIME = struct.Struct("<d")
MAX_BOOT_TIME_CHANGE_SECONDS = 2.0
# An HMAC follows, which proves that the record's user has had the peer's private key.
_PROOF_OFFSET = RECORD_BYTES + _BOOT_TIME.size
_FIRST_WITNESSED_FORMAT_VERSION = 4


class _Stamp(NamedTuple):
    inode: int  # of the stamp file
    ctime_ns: int
    witness_inode: int  # 0 without a writable witness file
    database_inode: int = 0  # format 4 has none


def get_record_path(directory: Path, peer_path: Path, owner: Owner) -> Path:
    """A copy of the directory under another path, or of another user, has another record."""
    return directory / f"{_compute_record_prefix(peer_path, owner)}{_get_user_id(peer_path)}"


def _compute_record_prefix(peer_path: Path, owner: Owner) -> str:
    name = hashlib.sha256(repr((tuple(owner), os.fsencode(peer_path.resolve()))).encode())
    return f"tallynet-{name.hexdigest()[:32]}-"


def _get_user_id(peer_path: Path) -> int:
    """Root uses the records of the user who normally runs the peer, and so owns its directory."""
    return os.geteuid() or (peer_path.stat().st_uid if peer_path.exists() else 0)


def create_boot_record(peer_path: Path, owner: Owner) -> None:
    """Vouch for the disk of a peer that has never run."""
    if (descriptor := _open_record(BOOT_DIRECTORY, peer_path, owner)) is not None:
        with contextlib.suppress(OSError):
            _write_external_record(descriptor, CommitRecord())
        os.close(descriptor)


class Witness:
    def __init__(self, state_path: Path, owner: Owner, member: Member, private_key: bytes) -> None:
        peer_path, stamp_path = state_path.parent, state_path / STAMP_NAME
        with contextlib.suppress(FileExistsError):
            write_new_file(stamp_path, b"")
            sync_directory(state_path)
        with contextlib.ExitStack() as resources:
            self._durable = _open_witness_file(peer_path)
            self._volatile = host = None
            if not member.is_intermittent:
                self._volatile = _open_record(BOOT_DIRECTORY, peer_path, owner)
            if member.is_dialable:
                host = _open_record(HOST_DIRECTORY, peer_path, owner)
            self._external = [item for item in (self._volatile, host) if item is not None]
            for descriptor in (self._durable, *self._external):
                if descriptor is not None:
                    resources.callback(os.close, descriptor)
            # A tool that skips unchanged files, as rsync does, still replaces these two.
            database_inode = (state_path / DATABASE_NAME).stat().st_ino
            inode = 0 if self._durable is None else os.fstat(self._durable).st_ino
            status = stamp_path.stat()
            self.stamp = f"{status.st_ino} {status.st_ctime_ns} {inode} {database_inode}"
            prefix = _compute_record_prefix(peer_path, owner)
            records = [*map(_read_record, self._external)]
            if not member.is_intermittent:
                records += _read_proven_records(prefix, private_key)
            self._host_record = max(records, default=CommitRecord())  # of any user
            records.append(_read_record(self._durable))
            for descriptor in self._external:
                proof = _compute_proof(descriptor, prefix, private_key)
                with contextlib.suppress(OSError):  # its file system is full
                    os.pwrite(descriptor, proof, _PROOF_OFFSET)
            self._commit_count = max(record.commit_count for record in records)
            self._decided_height = max(record.decided_height for record in records)
            self._resources = resources.pop_all()

    def close(self) -> None:
        self._resources.close()

    def read_commit_count(self) -> int:
        """Return the highest count that a record had at the start."""
        return self._commit_count

    def classify_database(self, header: Header, decided_height: int) -> DiskOrigin:
        if header.format_version < _FIRST_WITNESSED_FORMAT_VERSION:
            # An earlier release updates no count. If it has continued from a backup, the
            # commits that the backup lacks no longer matter once their height is decided.
            is_repeated = self.read_commit_count() and decided_height <= self._decided_height
            return DiskOrigin.RESTORED if is_repeated else DiskOrigin.UNVERIFIED
        if header.commit_count < self.read_commit_count():
            return DiskOrigin.RESTORED
        if header.stamp and (origin := self._classify_copy(header)) is not None:
            return origin
        is_counted = _is_counted(header, _read_record(self._volatile))
        has_record = self._volatile is not None and _is_of_this_boot(self._volatile)
        return DiskOrigin.CURRENT if has_record and is_counted else DiskOrigin.UNVERIFIED

    def _classify_copy(self, header: Header) -> DiskOrigin | None:
        """Return None if the files are those that the last commit went to."""
        stored, actual = (_Stamp(*map(int, text.split())) for text in (header.stamp, self.stamp))
        is_counted_by_host = self._host_record.commit_count and _is_counted(
            header, self._host_record
        )
        has_same_ctime = stored.ctime_ns == actual.ctime_ns
        # `chmod` changes only the ctime, as does a restore in place, which the counts reveal.
        is_original = (
            stored.inode == actual.inode
            and stored.witness_inode == actual.witness_inode
            and (has_same_ctime or is_counted_by_host)
        )
        has_same_database = stored.database_inode in (0, actual.database_inode)
        is_state_copied = not (has_same_database and (has_same_ctime or is_original))
        # Only a move brings a current witness file along. Any other copy can be a backup.
        # A read-only one keeps the count of a backup for ever.
        has_witness_file = stored.witness_inode and actual.witness_inode
        is_witnessed = has_witness_file and _is_counted(header, _read_record(self._durable))
        if is_state_copied and not is_witnessed:
            return DiskOrigin.RESTORED
        return None if is_original else DiskOrigin.COPIED

    def write_record(self, record: CommitRecord) -> None:
        """The height never falls, not even while the peer runs on an empty `state/`."""
        record = record._replace(decided_height=max(record.decided_height, self._decided_height))
        if self._durable is not None:
            write_commit_record(self._durable, record)
        for descriptor in self._external:
            try:
                _write_external_record(descriptor, record)
            except OSError:  # its file system is full; an empty record proves nothing
                with contextlib.suppress(OSError):
                    os.ftruncate(descriptor, 0)


def _is_counted(header: Header, record: CommitRecord) -> bool:
    """A process can end between a commit and its count."""
    return header.commit_count <= record.commit_count + 1


def _read_record(descriptor: int | None) -> CommitRecord:
    return CommitRecord() if descriptor is None else read_commit_record(descriptor)


def _compute_proof(descriptor: int, prefix: str, private_key: bytes) -> bytes:
    return hmac.digest(private_key, f"{prefix}{os.fstat(descriptor).st_uid}".encode(), "sha256")


def _read_proven_records(prefix: str, private_key: bytes) -> Iterator[CommitRecord]:
    """Yield the records of all users. Anyone can create such a name, also for a FIFO."""
    for directory in (BOOT_DIRECTORY, HOST_DIRECTORY):
        for path in directory.glob(f"{prefix}*"):
            with contextlib.suppress(OSError), contextlib.ExitStack() as resources:
                descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
                resources.callback(os.close, descriptor)
                proof = _compute_proof(descriptor, prefix, private_key)
                if hmac.compare_digest(os.pread(descriptor, len(proof), _PROOF_OFFSET), proof):
                    yield read_commit_record(descriptor)


def _write_external_record(descriptor: int, record: CommitRecord) -> None:
    write_commit_record(descriptor, record)
    os.pwrite(descriptor, _BOOT_TIME.pack(_read_boot_time()), RECORD_BYTES)


def _is_of_this_boot(descriptor: int) -> bool:
    content = os.pread(descriptor, _BOOT_TIME.size, RECORD_BYTES).ljust(_BOOT_TIME.size, b"\0")
    (boot_time,) = _BOOT_TIME.unpack(content)
    return bool(abs(boot_time - _read_boot_time()) <= MAX_BOOT_TIME_CHANGE_SECONDS)


def _read_boot_time() -> float:
    return time.time() - time.monotonic()


def _open_witness_file(peer_path: Path) -> int | None:
    """Return None if the peer may write only to `state/`."""
    path = peer_path / WITNESS_NAME
    try:
        with contextlib.suppress(FileExistsError):
            write_new_file(path, b"")
            sync_directory(peer_path)
        return os.open(path, os.O_RDWR)
    except OSError as error:
        if error.errno in (errno.EROFS, errno.EACCES):
            return None
        raise


def _open_record(directory: Path, peer_path: Path, owner: Owner) -> int | None:
    """Return None if the peer cannot write to `directory`, or another user has taken the name."""
    path, user_id = get_record_path(directory, peer_path, owner), _get_user_id(peer_path)
    try:
        # In a sticky directory, even root may not open another user's file with `O_CREAT`.
        with (
            contextlib.suppress(FileExistsError),
            open(os.open(path, os.O_CREAT | os.O_EXCL, PUBLIC_FILE_MODE)) as file,
        ):
            os.fchmod(file.fileno(), PUBLIC_FILE_MODE)  # regardless of the umask
            os.fchown(file.fileno(), user_id, -1)
        descriptor = os.open(path, os.O_RDWR | os.O_NOFOLLOW)
    except OSError:
        return None
    if (status := os.fstat(descriptor)).st_uid == user_id and status.st_nlink == 1:
        return descriptor
    os.close(descriptor)
    return None
