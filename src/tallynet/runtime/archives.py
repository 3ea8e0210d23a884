"""Deletes each `state/damaged-N/` once the votes in it have outlived their retention."""

import contextlib
import re
import shutil
from functools import partial
from pathlib import Path

from tallynet.runtime.files import is_existing_path, replace_file
from tallynet.runtime.logs import log_warning
from tallynet.runtime.writer_thread import WriterThread

EXPIRY_NAME = "expiry"  # in an archive: the final round at which it is deleted, in decimal
_NAME_PATTERN = re.compile(r"damaged-[0-9]+")


class ArchiveCleaner:
    """An archive may be unreadable, so its last round is bounded by the round at which the peer is
    next ready. Archives appear only while `state/` is being opened.
    """

    def __init__(self, state_path: Path) -> None:
        paths = state_path.glob("damaged-*")
        self._paths = [path for path in paths if _NAME_PATTERN.fullmatch(path.name)]
        self._thread = WriterThread() if self._paths else None  # most processes have no archive

    @property
    def has_archive(self) -> bool:
        return any(is_existing_path(path) for path in self._paths)

    def handle_ready_state(self, last_final_round: int, retained_round_count: int) -> None:
        if self._thread is not None:
            for path in self._paths:
                job = partial(self._expire_archive, path, last_final_round, retained_round_count)
                self._thread.submit_job(job, _log_failure)

    def close(self) -> None:
        if self._thread is not None:
            self._thread.close()

    def _expire_archive(self, path: Path, last_final_round: int, retained_round_count: int) -> None:
        if not is_existing_path(path):
            return
        if (expiry := _read_expiry(path)) is None:
            expiry = last_final_round + 1 + retained_round_count
            replace_file(path / EXPIRY_NAME, f"{expiry}\n".encode())
        if last_final_round >= expiry:
            _delete_archive(path)


def _log_failure(error: Exception | None) -> None:
    if error is not None:  # the next round tries again
        log_warning("archive_not_deleted", reason=str(error))


def _read_expiry(path: Path) -> int | None:
    with contextlib.suppress(FileNotFoundError, ValueError):
        return int((path / EXPIRY_NAME).read_bytes())
    return None


def _delete_archive(path: Path) -> None:
    """The database goes first, since a crash after the expiry's deletion would renew that."""
    for file in path.glob("*.sqlite*"):
        file.unlink()
    shutil.rmtree(path)
