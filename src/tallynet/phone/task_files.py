"""`GET /v1/task`: downloads the file of a published task, over as many visits as it takes."""

import hashlib
import shutil
from collections.abc import Callable
from pathlib import Path

from tallynet.phone.interface import logger
from tallynet.phone.platform import ServerError
from tallynet.phone.results import fetch_old_result
from tallynet.phone.session import Session
from tallynet.phone.state import decode_result
from tallynet.runtime.api.bodies import BINARY_TYPE
from tallynet.runtime.api.exchange import ApiError, Response
from tallynet.runtime.files import create_private_directory
from tallynet.voter_protocol.bodies import require_section
from tallynet.voter_protocol.certificates import VerificationError
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import Result, Task, TaskFile

_PREFIX = "task-"


async def fetch_task_part(
    session: Session, url: str, file_digest: bytes, offset: int
) -> tuple[bytes, int]:
    """Return at least one byte, and the file's size. Only the whole file's digest verifies them."""
    query: dict[str, int | str] = {"file": file_digest.hex(), "offset": offset}
    _, answer = await session.send_request(url, "task", None, query)
    transfer = require_section(answer.transfer, "transfer")
    if not answer.payload or (transfer.payload_digest, transfer.offset) != (file_digest, offset):
        raise FormatError(f"the answer has no part of the task's file at offset {offset}")
    return answer.payload, transfer.size


async def read_task_part(file_digest: bytes, offset: int, session: Session, url: str) -> Response:
    """Answer like a peer's HTTP API. A gateway serves no empty part, so one byte is repeated."""
    start = max(0, offset - 1)
    try:
        part, size = await fetch_task_part(session, url, file_digest, start)
    except ServerError as error:
        if error.code != "unknown_task":
            raise
        return ApiError(404, error.code, error.message).build_response()
    if not (part := part[offset - start :]) and offset < size:
        raise ServerError("interrupted", f"no byte at offset {offset} has arrived")
    return Response(part, BINARY_TYPE)


class TaskDownloads:
    """It keeps a file in `directory`, until the application has its task.

    So a file that the application cannot use is downloaded only once.
    """

    def __init__(self, directory: Path, has_task: Callable[[Task], bool]) -> None:
        self._directory = directory
        self._has_task = has_task
        self.backfilled_digests: set[str] = set()  # the visit's steps repeat after a failure

    async def fetch_round_task(self, session: Session, url: str, result: Result) -> None:
        """Fetch the task of the round of `result`."""
        if result.next_task is None:  # no task was published
            return
        if result.next_task.task == result.task:
            await self._deliver_file(session, url, result.next_task)
        else:
            await self._fetch_task_after(session, url, result.round_number - 1, result.task)

    async def fetch_next_task(self, session: Session, url: str, result: Result) -> None:
        """Fetch the task of the round after that of `result`."""
        await self._deliver_file(session, url, result.next_task)

    async def fetch_open_task(self, session: Session, url: str, task: Task) -> None:
        """Fetch `task`, which is that of the round after the last decided one."""
        state = session.state
        if held := state.decided_result or state.final_result:
            await self._deliver_file(session, url, held.statement.next_task)
        else:  # a recovery has discarded that result, and may have undone a later switch
            await self._fetch_task_after(session, url, state.last_final_round, task)

    async def fetch_announced_task(self, session: Session, url: str) -> None:
        """It also deletes a download that no result names any more."""
        if held := session.state.decided_result or session.state.final_result:
            self._delete_other_downloads(session)
            await self._deliver_file(session, url, held.statement.announced_task)

    def delete_oversized_downloads(self) -> None:
        """Delete a download that has left no space for its copy, and so perhaps for the state."""
        for path in self._directory.glob(f"{_PREFIX}*"):
            if shutil.disk_usage(self._directory).free < path.stat().st_size:
                path.unlink()

    async def _fetch_task_after(
        self, session: Session, url: str, round_number: int, task: Task
    ) -> None:
        if round_number and not self._has_task(task):
            result = decode_result(await fetch_old_result(session, url, round_number))
            await self._deliver_file(session, url, result.next_task)

    async def _deliver_file(self, session: Session, url: str, file: TaskFile | None) -> None:
        """`file` is from a certificate."""
        if file is None or not file.file_size or self._has_task(file.task):
            return
        create_private_directory(self._directory)
        self._delete_other_downloads(session, file)
        path = self._locate_download(file)
        available_size = shutil.disk_usage(self._directory).free
        available_size += path.stat().st_size if path.exists() else 0
        if available_size < (required_size := 2 * file.file_size):  # the application stores a copy
            path.unlink(missing_ok=True)
            message = "the task %s needs %d free bytes; %s has %d"
            logger.warning(
                message, file.task.task_digest, required_size, path.parent, available_size
            )
            return
        try:
            with path.open("ab") as output:  # a crash can only fail the verification
                while (offset := output.tell()) < file.file_size:
                    part, _ = await fetch_task_part(session, url, file.file_digest, offset)
                    output.write(part)
                    output.flush()
            if hashlib.sha256(content := path.read_bytes()).digest() != file.file_digest:
                raise VerificationError("the task's file does not match file_digest")
            session.application.accept_task_file(file.task, content)
        except (OSError, VerificationError):
            path.unlink(missing_ok=True)
            raise
        if self._has_task(file.task):
            path.unlink()

    def _locate_download(self, file: TaskFile) -> Path:
        return self._directory / f"{_PREFIX}{file.file_digest.hex()}"

    def _delete_other_downloads(self, session: Session, *kept_files: TaskFile | None) -> None:
        """It also keeps those that the newest result names."""
        if held := session.state.decided_result or session.state.final_result:
            kept_files += held.statement.next_task, held.statement.announced_task
        kept_paths = {self._locate_download(file) for file in kept_files if file}
        for path in set(self._directory.glob(f"{_PREFIX}*")) - kept_paths:
            path.unlink()
