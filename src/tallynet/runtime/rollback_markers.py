"""Evidence, outside the database, of whether `state/` is the newest that its peer has written.

A disk is restored if it is not the files that its last commit went to, or if a marker has counted
more commits than it has:

- The `CommitMarker` reveals every copy of `state/`, and files that were copied into it.
- `commits`, in the peer directory, reveals an earlier `state/` that was renamed back or rolled
  back, since that keeps its own marker.
- An acceptor's `HostRecord` reveals a rollback of the whole volume, which keeps both.

The counts are written after their commit and before the peer acts on it. They are not synced.
"""

import contextlib
import errno
import os
from pathlib import Path
from typing import NamedTuple

from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.records.decision import Decision
from tallynet.runtime.commit_counter import CommitRecord, read_commit_record, write_commit_record
from tallynet.runtime.commit_marker import STAMP_NAME, STAMP_PREFIX, CommitMarker
from tallynet.runtime.database import DATABASE_NAME, Header, Owner
from tallynet.runtime.file_identity import read_file_identity
from tallynet.runtime.files import sync_directory, write_new_file
from tallynet.runtime.host_record import HostRecord

COMMITS_NAME = "commits"
_FIRST_MARKED_FORMAT_VERSION = 4


class DatabaseSummary(NamedTuple):
    """The database as a process has found it."""

    header: Header
    last_decision: bytes | None
    modification_time_ns: int  # of the main file or the WAL


class RollbackMarkers:
    def __init__(self, state_path: Path, owner: Owner, private_key: bytes) -> None:
        self._state_path = state_path
        self._marker = CommitMarker(state_path)
        self.stamp = self._marker.stamp  # for the header of each commit
        with contextlib.ExitStack() as resources:
            self._host = HostRecord(state_path.parent, owner, private_key)
            resources.callback(self._host.close)
            records = list(self._host.read_records())
            self._host_count = max(records, default=CommitRecord()).commit_count
            self._descriptor = _open_commits_file(state_path.parent)
            if self._descriptor is not None:
                resources.callback(os.close, self._descriptor)
                records.append(read_commit_record(self._descriptor))
            records.append(CommitRecord(self._marker.commit_count))
            self.commit_count = max(record.commit_count for record in records)  # at the start
            self._decided_height = max(record.decided_height for record in records)
            self._resources = resources.pop_all()

    def close(self) -> None:
        self._resources.close()

    def classify_database(self, database: DatabaseSummary, decided_height: int) -> DiskOrigin:
        header = database.header
        if not self._has_original_files(database):
            return DiskOrigin.RESTORED
        if header.format_version < _FIRST_MARKED_FORMAT_VERSION:
            # An earlier release updates no count. If it has continued from a backup, the
            # commits that the backup lacks no longer matter once their height is decided.
            is_repeated = self.commit_count and decided_height <= self._decided_height
            return DiskOrigin.RESTORED if is_repeated else DiskOrigin.UNVERIFIED
        if header.commit_count < self.commit_count:
            return DiskOrigin.RESTORED
        count = self._host.read_count_of_this_boot()
        return DiskOrigin.CURRENT if _is_counted(header, count) else DiskOrigin.UNVERIFIED

    def write_record(self, record: CommitRecord) -> None:
        """The height never falls, not even while the peer runs on an empty `state/`."""
        record = record._replace(decided_height=max(record.decided_height, self._decided_height))
        self._marker.write_count(record.commit_count)
        if self._descriptor is not None:
            write_commit_record(self._descriptor, record)
        self._host.write_record(record)

    def _has_original_files(self, database: DatabaseSummary) -> bool:
        """Return whether the last commit went to these files. True if the peer has never run."""
        header = database.header
        if header.stamp.startswith(STAMP_PREFIX):
            return self._marker.matches_stamp(header.stamp)
        identity = read_file_identity(self._state_path / DATABASE_NAME)
        if header.stamp:  # formats 4 to 6; format 4 has no inode of the database
            inode, ctime_ns, _, *database_inodes = map(int, header.stamp.split())
            status = (self._state_path / STAMP_NAME).stat()
            has_same_inodes = inode == status.st_ino and database_inodes in ([], [identity.inode])
            # A `chown` changes only the ctime, as does a restore in place, which the count reveals.
            is_counted = _is_counted(header, self._host_count or None)
            return has_same_inodes and (ctime_ns == status.st_ctime_ns or is_counted)
        if database.last_decision is None:
            return True
        # Formats 1 to 3. Only a copy is younger than its content; format 1 stores no time.
        decision_time_ns = Decision.decode_record(database.last_decision).proposed_unix_ms * 10**6
        return identity.birth_time_ns <= (decision_time_ns or database.modification_time_ns)


def _is_counted(header: Header, commit_count: int | None) -> bool:
    """A process can end between a commit and its count."""
    return commit_count is not None and header.commit_count <= commit_count + 1


def _open_commits_file(peer_path: Path) -> int | None:
    """Return None if the peer may write only to `state/`."""
    path = peer_path / COMMITS_NAME
    try:
        with contextlib.suppress(FileExistsError):
            write_new_file(path, b"")
            sync_directory(peer_path)
        return os.open(path, os.O_RDWR)
    except OSError as error:
        if error.errno in (errno.EROFS, errno.EACCES):
            return None
        raise
