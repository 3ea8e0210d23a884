"""Overwrites the copies of rows that SQLite leaves in the unallocated region of its pages.

`secure_delete` zeroes a deleted cell, but not the old position of a cell that a rebalance has
moved. No reader interprets that region, so zeroing it is safe under a concurrent read or a torn
write. See journal/decisions/page-erasure.md, and https://www.sqlite.org/fileformat.html.
"""

import os
import struct
from collections.abc import Iterable
from pathlib import Path

TABLE_LEAF_TYPE = 13
# Overflow and freelist pages begin with a page number. Below this one, none resembles a table leaf.
MAX_PAGE_COUNT = (TABLE_LEAF_TYPE << 24) - 1
_LEAF_HEADER = struct.Struct(">B2xHHx")  # the page type, the cell count, the offset of the cells
_CELL_POINTER_BYTES = 2
_WAL_HEADER_BYTES, _FRAME_HEADER_BYTES, _PAGE_NUMBER_BYTES = 32, 24, 4


class PageEraser:
    """Close it after every connection, since closing a descriptor releases the file's locks."""

    def __init__(self, path: Path) -> None:
        self._wal_path = f"{path}-wal"
        self._descriptor = os.open(path, os.O_RDWR)
        self._page_numbers: set[int] | None = None  # those that may have copies; None means all

    def close(self) -> None:
        os.close(self._descriptor)

    def sync_file(self) -> None:
        os.fsync(self._descriptor)

    def record_wal_pages(self, page_bytes: int) -> None:
        """Call it before the WAL is truncated or reused."""
        if self._page_numbers is None:
            return
        with open(self._wal_path, "rb", buffering=0) as file:
            descriptor, stride = file.fileno(), _FRAME_HEADER_BYTES + page_bytes
            for offset in range(_WAL_HEADER_BYTES, os.fstat(descriptor).st_size, stride):
                header = os.pread(descriptor, _FRAME_HEADER_BYTES + 1, offset)
                if header[-1] == TABLE_LEAF_TYPE:
                    self._page_numbers.add(int.from_bytes(header[:_PAGE_NUMBER_BYTES]))

    def erase_recorded_pages(self, page_bytes: int) -> None:
        """The WAL must be empty. It syncs nothing, since the first call examines every page."""
        numbers: Iterable[int] | None = self._page_numbers
        if numbers is None:
            numbers = range(1, os.fstat(self._descriptor).st_size // page_bytes + 1)
        for number in numbers:
            if number > 1:  # page 1 has the schema
                self._erase_page((number - 1) * page_bytes, page_bytes)
        self._page_numbers = set()

    def _erase_page(self, offset: int, page_bytes: int) -> None:
        if len(page := os.pread(self._descriptor, page_bytes, offset)) < page_bytes:
            return
        page_type, cell_count, cell_offset = _LEAF_HEADER.unpack_from(page)
        start = _LEAF_HEADER.size + _CELL_POINTER_BYTES * cell_count
        if page_type == TABLE_LEAF_TYPE and start < cell_offset <= page_bytes:
            zeros = bytes(cell_offset - start)
            if page[start:cell_offset] != zeros:
                os.pwrite(self._descriptor, zeros, offset + start)
