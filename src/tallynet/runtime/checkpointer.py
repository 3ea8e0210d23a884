"""Empties the WAL, which bounds its size and removes the old versions of erased rows."""

import contextlib
import os
import sqlite3
from pathlib import Path

from tallynet.runtime.database import StorageUnavailableError, translate_errors
from tallynet.runtime.files import sync_directory, sync_path
from tallynet.runtime.page_eraser import PageEraser

MAX_WAL_BYTES = 4 * 2**20


def measure_wal(path: Path) -> int:
    with contextlib.suppress(FileNotFoundError):
        return os.stat(f"{path}-wal").st_size
    return 0


class Checkpointer:
    """It uses the writer's connection, and so its thread. A reader, such as a backup, blocks it."""

    def __init__(
        self, path: Path, writer: sqlite3.Connection, eraser: PageEraser, checkpoint_count: int
    ) -> None:
        self._path = path
        self._writer = writer
        self._eraser = eraser
        (self._page_bytes,) = writer.execute("PRAGMA page_size").fetchone()
        self.checkpoint_count = checkpoint_count  # see `Header`
        self.is_due = True  # some file of the database may have an erased row

    def sync_recovered_commits(self, commit_count: int) -> None:
        """A killed process can leave a commit that is readable but was never fsynced."""
        if not self._run_checkpoint(commit_count):
            sync_path(Path(f"{self._path}-wal"))
            sync_directory(self._path.parent)

    def run_due_checkpoint(self, commit_count: int) -> None:
        """One that fails or is blocked loses nothing, and stays due."""
        if self.is_due or measure_wal(self._path) > MAX_WAL_BYTES:
            with contextlib.suppress(StorageUnavailableError), translate_errors(self._path):
                self._run_checkpoint(commit_count)

    def _run_checkpoint(self, commit_count: int) -> bool:
        """Copy the WAL to the main file, and truncate it. Return False if a reader blocks that."""
        writer = self._writer
        _, frame_count, copied_count = writer.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchone()
        if copied_count < frame_count:  # SQLite reuses no frame until it has copied all
            return False
        self._eraser.record_wal_pages(self._page_bytes)
        (timeout_ms,) = writer.execute("PRAGMA busy_timeout").fetchone()
        writer.execute("PRAGMA busy_timeout = 0").fetchall()
        try:
            is_blocked, _, _ = writer.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
        finally:
            writer.execute(f"PRAGMA busy_timeout = {timeout_ms}").fetchall()
        if is_blocked:
            return False
        self.checkpoint_count = commit_count
        if self.is_due:
            writer.execute("PRAGMA shrink_memory").fetchall()  # a cached page has the copies too
            self._eraser.erase_recorded_pages(self._page_bytes)
            self.is_due = False
        return True
