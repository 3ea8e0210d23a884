"""The rows of `Table.BLOB`, as one file each: `state/blobs/ROUND/NAME`, with the name in hex.

They are outside the database because they are most of a server's data. A start reads only their
names, and a damaged one costs nothing else. A file is a little-endian CRC-32 and the value.
A failed read leaves the empty file `NAME.damaged`, so that a start checks that blob too.
"""

import contextlib
import errno
import os
import re
import shutil
import time
from collections import deque
from pathlib import Path

from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.runtime.database import compute_checksum
from tallynet.runtime.files import (
    PRIVATE_DIRECTORY_MODE,
    create_file,
    sync_directory,
    write_new_file,
)
from tallynet.runtime.logs import log_warning

BLOB_DIRECTORY_NAME = "blobs"
_CHECKSUM_BYTES = 4
PARTIAL_NAME = "partial"  # of the file that is being written
_MARKER_SUFFIX = ".damaged"
_ROUND_PATTERN, _NAME_PATTERN = re.compile("[1-9][0-9]*"), re.compile("(?:[0-9a-f]{2})+")
_TRANSIENT_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # any other is damage
_TIMESTAMP_RESOLUTION_NS = 2 * 10**9  # changes within it can leave a directory's ctime as it is


class BlobFiles:
    """`write_files` and `delete_files` run in the writer's thread, and use no index."""

    def __init__(self, state_path: Path) -> None:
        self._path = state_path / BLOB_DIRECTORY_NAME
        self._names: dict[int, set[bytes]] = {}  # by round: of the files that are fsynced
        self._unreadable_keys: set[Key] = set()  # no longer listed, but the error may pass
        self._damaged_keys: deque[Key] = deque()  # for the writer's thread to delete
        self._versions: dict[int, tuple[int, int]] = {}  # by round: its inode and ctime, as listed
        (self._path / PARTIAL_NAME).unlink(missing_ok=True)  # its sum may be erased since
        for round_number in self.list_rounds():
            self._names[round_number] = self.list_files(round_number)
            for name in self.list_files(round_number, _MARKER_SUFFIX):
                self.read_row(Key(Table.BLOB, round_number, name))

    def sync_recovered_names(self) -> None:
        """A killed process can leave a file or a directory whose name was never fsynced."""
        if self._path.is_dir():
            for path in (
                self._path.parent,
                self._path,
                *(self._path / str(n) for n in self._names),
            ):
                sync_directory(path)

    def list_names(self, round_number: int) -> list[bytes]:
        return list(self._names.get(round_number, ()))

    def count_names(self) -> int:
        return sum(map(len, self._names.values()))

    def list_new_keys(self, batch: WriteBatch) -> list[Key]:
        """Return the keys that `list_names` lacks, and whose files remain after `batch`."""
        first_round = batch.truncations.get(Table.BLOB, 0)
        keys = (key for key in batch.rows if key.number >= first_round)
        return [key for key in keys if key.name not in self._names.get(key.number, ())]

    def read_row(self, key: Key) -> bytes | None:
        """Return None for a file that cannot be read. Only a damaged one leaves `list_names`."""
        if key.name not in self._names.get(key.number, ()):
            return None
        try:
            content = self.get_path(key).read_bytes()
        except OSError as error:
            if error.errno in _TRANSIENT_ERRORS:
                return None
            content = b""
            if error.errno != errno.ENOENT:
                self._unreadable_keys.add(key)
        if (value := _decode_file(key, content)) is not None:
            return value
        log_warning("blob_damaged", path=str(self.get_path(key)))
        self._names[key.number].remove(key.name)
        self._damaged_keys.append(key)
        with contextlib.suppress(OSError):  # the disk may be full, or the directory deleted
            create_file(path := self._get_marker_path(key), b"")
            sync_directory(path.parent)
        return None

    def discard_missing_names(self) -> bool:
        """Return whether `list_names` has changed. It lists only the changed directories."""
        is_changed = self._restore_readable_names()
        self._versions = {n: item for n, item in self._versions.items() if n in self._names}
        for round_number, names in self._names.items():
            if names and (missing := self._find_missing_names(round_number)):
                path = self._path / str(round_number)
                log_warning("blob_damaged", path=str(path), missing_files=len(missing))
                names -= missing
                is_changed = True
        return is_changed

    def remove_names(self, batch: WriteBatch) -> None:
        """Call it before the files of `batch` are deleted."""
        self._unreadable_keys -= batch.deletions
        for key in batch.deletions:
            self._names.get(key.number, set()).discard(key.name)
        first_round = batch.truncations.get(Table.BLOB, 0)
        self._names = {number: n for number, n in self._names.items() if number >= first_round}

    def add_names(self, batch: WriteBatch) -> None:
        """Call it once the files of `batch` are fsynced."""
        for key in batch.rows:
            if key.number >= batch.truncations.get(Table.BLOB, 0):
                self._names.setdefault(key.number, set()).add(key.name)
                self._versions.pop(key.number, None)

    def write_files(self, batch: WriteBatch) -> None:
        directories = {self.get_path(key).parent for key in batch.rows}
        if not directories:
            return
        for directory in (self._path, *directories):
            if not directory.is_dir():
                directory.mkdir(PRIVATE_DIRECTORY_MODE)
                sync_directory(directory.parent)
        partial_path = self._path / PARTIAL_NAME
        partial_path.unlink(missing_ok=True)
        for key, value in batch.rows.items():
            write_new_file(partial_path, _encode_checksum(key, value) + value)
            partial_path.replace(self.get_path(key))
        for directory in directories:
            sync_directory(directory)

    def delete_files(self, batch: WriteBatch) -> None:
        """It syncs nothing: a file that a crash brings back is deleted again."""
        while self._damaged_keys:  # they are unlisted, so the erasure of their sum would miss them
            path = self.get_path(key := self._damaged_keys.popleft())
            with contextlib.suppress(OSError):
                if _decode_file(key, path.read_bytes()) is None:  # it may have been replaced
                    path.unlink()
                    self._get_marker_path(key).unlink()
        for key in batch.deletions:
            self.get_path(key).unlink(missing_ok=True)
            self._get_marker_path(key).unlink(missing_ok=True)
        if (first_round := batch.truncations.get(Table.BLOB)) is not None:
            for round_number in self.list_rounds():
                if round_number < first_round:
                    shutil.rmtree(self._path / str(round_number))

    def _restore_readable_names(self) -> bool:
        is_restored = False
        for key in list(self._unreadable_keys):
            is_unlisted = key.name not in self._names.get(key.number, [key.name])
            with contextlib.suppress(OSError):
                if is_unlisted and _decode_file(key, self.get_path(key).read_bytes()) is not None:
                    self._names[key.number].add(key.name)
                    is_restored = True
                self._unreadable_keys.remove(key)
        return is_restored

    def _find_missing_names(self, round_number: int) -> set[bytes]:
        names = self._names[round_number]
        try:
            status = os.stat(f"{self._path}/{round_number}")
            if (version := (status.st_ino, status.st_ctime_ns)) == self._versions.get(round_number):
                return set()
            is_settled = time.time_ns() > status.st_ctime_ns + _TIMESTAMP_RESOLUTION_NS
            missing = names - self.list_files(round_number)
        except OSError as error:
            return set() if error.errno in _TRANSIENT_ERRORS else set(names)
        if is_settled:
            self._versions[round_number] = version
        return missing

    def list_files(self, round_number: int, suffix: str = "") -> set[bytes]:
        """Unlike `list_names`, it includes the damaged ones."""
        entries = os.listdir(self._path / str(round_number))
        names = (entry.removesuffix(suffix) for entry in entries if entry.endswith(suffix))
        return set(map(bytes.fromhex, filter(_NAME_PATTERN.fullmatch, names)))

    def list_rounds(self) -> list[int]:
        with contextlib.suppress(FileNotFoundError):
            return list(map(int, filter(_ROUND_PATTERN.fullmatch, os.listdir(self._path))))
        return []

    def get_path(self, key: Key) -> Path:
        return self._path / str(key.number) / key.name.hex()

    def _get_marker_path(self, key: Key) -> Path:
        return self.get_path(key).with_suffix(_MARKER_SUFFIX)


def find_damaged_blob(state_path: Path) -> Path | None:
    """Return the first file that does not match its checksum, relative to `state_path`."""
    files = BlobFiles(state_path)
    for round_number in sorted(files.list_rounds()):
        for name in sorted(files.list_files(round_number)):
            key = Key(Table.BLOB, round_number, name)
            if _decode_file(key, (path := files.get_path(key)).read_bytes()) is None:
                return path.relative_to(state_path)
    return None


def is_blob_path(path: Path) -> bool:
    return path.parent.parent.name == BLOB_DIRECTORY_NAME and not path.suffix


def split_batch(batch: WriteBatch) -> tuple[WriteBatch, WriteBatch]:
    """Return the part of `batch` for the database, and that for `BlobFiles`."""
    assert Table.BLOB not in batch.discards

    def select_part(is_blob: bool) -> WriteBatch:
        return WriteBatch(
            {key: row for key, row in batch.rows.items() if (key.table is Table.BLOB) == is_blob},
            {
                table: n
                for table, n in batch.truncations.items()
                if (table is Table.BLOB) == is_blob
            },
            batch.discards,
            {key for key in batch.deletions if (key.table is Table.BLOB) == is_blob},
        )

    return select_part(is_blob=False), select_part(is_blob=True)


def _decode_file(key: Key, content: bytes) -> bytes | None:
    value = content[_CHECKSUM_BYTES:]
    return value if content[:_CHECKSUM_BYTES] == _encode_checksum(key, value) else None


def _encode_checksum(key: Key, value: bytes) -> bytes:
    return compute_checksum(*key, value).to_bytes(_CHECKSUM_BYTES, "little")
