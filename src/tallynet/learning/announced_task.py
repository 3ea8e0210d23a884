"""Downloads the announced task for a training loop, and decides whether the loop is ready."""

import hashlib
import logging
import shutil
from collections.abc import Callable
from pathlib import Path

from tallynet import client as api
from tallynet.learning.task_tracker import TaskTracker, UnusableTaskError
from tallynet.protocol.genesis import Settings

_logger = logging.getLogger(__name__)


class AnnouncedTask:
    """No failure of it ends the loop. An incomplete download stays in memory."""

    def __init__(self, client: api.Client, tasks: TaskTracker, checkpoint_path: Path) -> None:
        self._client, self._tasks, self._checkpoint_path = client, tasks, checkpoint_path
        self._unusable_files: set[tuple[str, str]] = set()  # each with the task that it is not
        self._file_digest, self._content = "", bytearray()

    def find_ready_file(self, announced: Settings | None) -> str | None:
        """Return the digest of its file, if the learner can vote under `announced`."""
        is_ready = announced is not None and self._tasks.can_vote_under(announced)
        return str(announced.task_file_digest) if announced and is_ready else None

    def continue_download(self, announced: Settings | None, has_time: Callable[[], bool]) -> None:
        """Request one part, and more while `has_time`. It does not wait for the peer's download."""
        if announced is None or not self._tasks.can_migrate:
            return
        key = (announced.task_digest, str(announced.task_file_digest))
        if key in self._unusable_files or self._tasks.has_task(announced.task_digest):
            return
        try:
            if content := self._fetch_parts(key[1], announced.task_file_size or 0, has_time):
                self._tasks.add_file(announced.task_digest, content)
        except UnusableTaskError as error:
            self._unusable_files.add(key)
            _logger.warning("the network has announced a task, but %s", error)
        except api.ClientError as error:
            _logger.info("the announced task is fetched later: %s", error)
        except OSError as error:
            _logger.warning("the announced task is not stored: %s", error)

    def _fetch_parts(
        self, file_digest: str, file_size: int, has_time: Callable[[], bool]
    ) -> bytes | None:
        """Return the file once it is complete and verified."""
        path = self._checkpoint_path  # its replacement needs space too
        required_size = file_size + max(file_size, path.stat().st_size)
        if (free_size := shutil.disk_usage(path.parent).free) < required_size:
            raise OSError(f"it needs {required_size} free bytes; {path.parent} has {free_size}")
        if file_digest != self._file_digest:
            self._file_digest, self._content = file_digest, bytearray()
        while part := self._client.read_task_part(file_digest, len(self._content), timeout=0):
            self._content += part
            if len(self._content) >= file_size:
                break
            if not has_time():
                return None
        content, self._content = bytes(self._content), bytearray()
        if hashlib.sha256(content).hexdigest() != file_digest:
            raise api.InvalidResponseError(f"its file does not have the SHA-256 {file_digest}")
        return content
