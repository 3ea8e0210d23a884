"""The task files on this peer's disk, each named by its SHA-256.

A file grows at its end, and is served only once its digest is verified. The part of it that fills
no row yet is in memory, so a restart repeats less than one row.
"""

import hashlib
from collections.abc import Collection
from typing import NamedTuple

from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.serialization import decode_value, encode_value

ROW_BYTES = 2**16
HASHED_ROWS_PER_CHECK = 64  # about 10 ms
_INDEX_KEY = Key(Table.TASK_FILE, 0)


class _Entry(NamedTuple):
    size: int
    is_uploaded: bool  # by this peer's client
    row_count: int = 0
    is_verified: bool = False

    @property
    def is_written(self) -> bool:
        return self.row_count * ROW_BYTES >= self.size


class TaskFileStore:
    def __init__(self, clock: Clock, disk: Disk) -> None:
        self._clock = clock
        self._disk = disk
        row = disk.read_row(_INDEX_KEY)
        # By file digest, in the order in which the files were begun.
        self._entries = {} if row is None else decode_value(row, dict[bytes, _Entry])
        self._tails: dict[bytes, bytes] = {}
        self._upload_times: dict[bytes, float] = {}  # of the last request of the client
        self._hashes: dict[bytes, tuple[int, hashlib._Hash]] = {}  # with the rows that it covers
        for file_digest, entry in list(self._entries.items()):  # a salvage can have lost rows
            keys = (_build_key(file_digest, index) for index in range(entry.row_count))
            if not all(key.name in disk.list_names(key.table, key.number) for key in keys):
                self._delete_file(file_digest)

    def is_begun(self, file_digest: bytes) -> bool:
        return file_digest in self._entries

    def get_size(self, file_digest: bytes) -> int | None:
        """Return None unless the file is complete and verified."""
        entry = self._entries.get(file_digest)
        return entry.size if entry is not None and entry.is_verified else None

    def is_durable(self, file_digest: bytes) -> bool:
        """Return whether the file is verified, and no row of any file waits for its fsync."""
        is_verified = self.get_size(file_digest) is not None
        return is_verified and not any(self._disk.list_unsynced_numbers(Table.TASK_FILE))

    def get_offset(self, file_digest: bytes, size: int) -> int:
        """Return where the next part begins. That is `size` from the verification on."""
        if (entry := self._entries.get(file_digest)) is None or entry.size != size:
            return 0
        return min(size, entry.row_count * ROW_BYTES + len(self._tails.get(file_digest, b"")))

    def add_part(
        self, file_digest: bytes, size: int, offset: int, data: bytes, is_uploaded: bool = False
    ) -> None:
        """Ignore a part that does not begin at `get_offset`, or that exceeds `size`."""
        if is_uploaded:
            self._upload_times[file_digest] = self._clock.now
        is_next = offset == self.get_offset(file_digest, size) and 0 < len(data) <= size - offset
        if not is_next or self.get_size(file_digest) is not None:
            return
        if not offset:
            self._delete_file(file_digest)
        entry = self._entries.get(file_digest, _Entry(size, is_uploaded))
        row_count = entry.row_count
        tail, is_last = self._tails.pop(file_digest, b"") + data, offset + len(data) == size
        while len(tail) >= ROW_BYTES or (is_last and tail):
            self._disk.write_row(_build_key(file_digest, row_count), tail[:ROW_BYTES])
            tail, row_count = tail[ROW_BYTES:], row_count + 1
        self._tails[file_digest] = tail
        self._set_entry(file_digest, _Entry(size, entry.is_uploaded or is_uploaded, row_count))
        if is_last:
            self._clock.schedule_check(self._clock.now)

    def read_part(self, file_digest: bytes, offset: int, max_bytes: int) -> bytes | None:
        """Return None unless the file is verified. One that has lost a row is deleted."""
        if (size := self.get_size(file_digest)) is None:
            return None
        stop, rows = min(size, offset + max_bytes), []
        for index in range(offset // ROW_BYTES, -(-stop // ROW_BYTES) if offset < stop else 0):
            if (row := self._disk.read_row(_build_key(file_digest, index))) is None:
                self._delete_file(file_digest)
                self._clock.schedule_check(self._clock.now)
                return None
            rows.append(row)
        return b"".join(rows)[offset % ROW_BYTES :][: stop - offset]

    def verify_files(self) -> bool:
        """Hash some rows of the files that are written. Return whether a verification has ended."""
        pending = (
            d for d, item in self._entries.items() if item.is_written and not item.is_verified
        )
        if (file_digest := next(pending, None)) is None:
            return False
        self._clock.schedule_check(self._clock.now)
        entry = self._entries[file_digest]
        start, digest = self._hashes.pop(file_digest, (0, hashlib.sha256()))
        stop = min(entry.row_count, start + HASHED_ROWS_PER_CHECK)
        for index in range(start, stop):
            digest.update(self._disk.read_row(_build_key(file_digest, index)) or b"")
        if stop < entry.row_count:
            self._hashes[file_digest] = (stop, digest)
        elif digest.digest() == file_digest:
            self._set_entry(file_digest, entry._replace(is_verified=True))
        else:
            self._delete_file(file_digest)
        return stop == entry.row_count

    def delete_other_files(self, kept_digests: Collection[bytes], upload_seconds: float) -> None:
        """Keep the last upload and those of the last `upload_seconds` too: an order may follow."""
        start_time, times = self._clock.now - upload_seconds, self._upload_times
        self._upload_times = {item: time for item, time in times.items() if time > start_time}
        others = [item for item in self._entries if item not in kept_digests]
        uploads = [item for item in others if self._entries[item].is_uploaded]
        for file_digest in others:
            if not (file_digest in uploads[-1:] or file_digest in self._upload_times):
                self._delete_file(file_digest)

    def _delete_file(self, file_digest: bytes) -> None:
        if (entry := self._entries.pop(file_digest, None)) is not None:
            for index in range(entry.row_count):
                self._disk.delete_row(_build_key(file_digest, index))
            self._tails.pop(file_digest, None)
            self._hashes.pop(file_digest, None)
            self._write_index()

    def _set_entry(self, file_digest: bytes, entry: _Entry) -> None:
        if self._entries.get(file_digest) != entry:
            self._entries[file_digest] = entry
            self._write_index()

    def _write_index(self) -> None:
        self._disk.write_row(_INDEX_KEY, encode_value(self._entries))
        self._disk.request_sync()


def _build_key(file_digest: bytes, row_index: int) -> Key:
    return Key(Table.TASK_FILE, 1 + row_index, file_digest)
