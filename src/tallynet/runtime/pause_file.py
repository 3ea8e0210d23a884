"""Keeps since when the open round has not advanced, so that a restart hides no stall.

The file is a hint: it is not synced, and one that is missing or torn is ignored.
"""

import contextlib
import time
from functools import partial
from pathlib import Path

import msgspec

from tallynet.runtime.logs import log_warning
from tallynet.runtime.pace import Pause
from tallynet.runtime.writer_thread import WriterThread

PAUSE_NAME = "pause.json"
MIN_SAVED_SECONDS = 10.0  # so a busy round writes nothing


def read_unix_offset() -> float:
    """Return the Unix time at which `time.monotonic` was 0, by the present time of day."""
    return time.time() - time.monotonic()


class PauseFile:
    def __init__(self, state_path: Path) -> None:
        self._path = state_path / PAUSE_NAME
        self._saved: Pause | None = None  # with a Unix time
        self._thread: WriterThread | None = None

    def read_pause(self) -> Pause | None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            counts, unix_time = msgspec.json.decode(self._path.read_bytes(), type=Pause)
            return Pause(counts, unix_time - read_unix_offset())
        return None

    def save_pause(self, pause: Pause | None) -> None:
        if pause is None or time.monotonic() - pause.start_time < MIN_SAVED_SECONDS:
            return
        pause = Pause(pause.counts, round(pause.start_time + read_unix_offset()))
        if pause != self._saved:
            self._saved, self._thread = pause, self._thread or WriterThread()
            self._thread.submit_job(partial(self._write_pause, pause), self._handle_result)

    def close(self) -> None:
        if self._thread is not None:
            self._thread.close()

    def _write_pause(self, pause: Pause) -> None:
        self._path.write_bytes(msgspec.json.encode(pause))

    def _handle_result(self, error: Exception | None) -> None:
        if error is not None:
            log_warning("pause_not_saved", reason=str(error))
