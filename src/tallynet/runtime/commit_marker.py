"""`state/commit-N`: an empty file that is renamed after each commit, to that commit's count.

The database's header has the file's identity. A restore either replaces the file, which changes
that identity, or writes over the other files and leaves this one, whose name then has a higher
count than the database. `chown` and `chmod` change neither the identity nor the name.
"""

import contextlib
import os
import re
from pathlib import Path

from tallynet.runtime.database import DatabaseDamagedError
from tallynet.runtime.file_identity import FileIdentity, read_file_identity
from tallynet.runtime.files import (
    PRIVATE_FILE_MODE,
    is_existing_path,
    sync_directory,
    write_new_file,
)

# In `state/`. It is never written, so a copy has another ctime, as does a `chown` or a `chmod`.
STAMP_NAME = "stamp"
STAMP_PREFIX = "marker "  # the stamps of formats 4 to 6 have none
UNMATCHED_STAMP = f"{STAMP_PREFIX}0 0 0 0"  # no file has inode 0
_NAME_PATTERN = re.compile(r"commit-(0|[1-9][0-9]{0,17})")


class CommitMarker:
    """Until `write_count`, each later instance finds the same count and the same identity."""

    def __init__(self, state_path: Path) -> None:
        matches = filter(None, map(_NAME_PATTERN.fullmatch, os.listdir(state_path)))
        counts = sorted(int(match[1]) for match in matches)
        self._state_path = state_path
        self._restored_counts = counts[:-1]
        self.commit_count = max(counts, default=0)
        path = self._get_path(self.commit_count)
        # Write access makes an overlay file system copy the file up now, and not at the rename.
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT, PRIVATE_FILE_MODE))
        if not is_existing_path(state_path / STAMP_NAME):
            write_new_file(state_path / STAMP_NAME, b"")
        sync_directory(state_path)  # no header may name a marker that a power loss removes
        self._identity = read_file_identity(Path(path))
        self._ctime_ns = (state_path / STAMP_NAME).stat().st_ctime_ns
        self.stamp = STAMP_PREFIX + " ".join(map(str, (*self._identity, self._ctime_ns)))

    def matches_stamp(self, stamp: str) -> bool:
        """Return whether this marker is the file that had `stamp`."""
        *fields, ctime_ns = map(int, stamp.removeprefix(STAMP_PREFIX).split())
        stored, actual = FileIdentity(*fields), self._identity
        if stored.subvolume and actual.subvolume and stored.subvolume != actual.subvolume:
            return False
        if stored.birth_time_ns and actual.birth_time_ns:
            return (stored.inode, stored.birth_time_ns) == (actual.inode, actual.birth_time_ns)
        return (stored.inode, ctime_ns) == (actual.inode, self._ctime_ns)

    def write_count(self, commit_count: int) -> None:
        """The rename is not synced: a name with a lower count than the database is valid."""
        path = self._get_path(self.commit_count)
        try:
            os.rename(path, self._get_path(commit_count))
        except FileNotFoundError:
            raise DatabaseDamagedError(f"{path} was deleted or replaced") from None
        self.commit_count = commit_count
        while self._restored_counts:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(self._get_path(self._restored_counts.pop()))

    def _get_path(self, commit_count: int) -> str:
        return f"{self._state_path}/commit-{commit_count}"
