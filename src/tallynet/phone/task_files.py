"""`GET /v1/task`: downloads the file of a published task, over as many visits as it takes."""

import hashlib
from pathlib import Path

from tallynet.phone.platform import ServerError
from tallynet.phone.session import Session
from tallynet.runtime.api.bodies import BINARY_TYPE
from tallynet.runtime.api.exchange import ApiError, Response
from tallynet.runtime.files import create_private_directory
from tallynet.voter_protocol.bodies import require_section
from tallynet.voter_protocol.certificates import VerificationError
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import TaskFile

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
    """It keeps one file in `directory`, until the application has its task.

    So a file that the application cannot use is downloaded only once.
    """

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    async def deliver_file(self, session: Session, url: str, file: TaskFile) -> None:
        """`file` is from a certificate."""
        create_private_directory(self._directory)
        path = self._directory / f"{_PREFIX}{file.file_digest.hex()}"
        for other in set(self._directory.glob(f"{_PREFIX}*")) - {path}:
            other.unlink()
        with path.open("ab", buffering=0) as output:  # a crash can only fail the verification
            while (offset := output.tell()) < file.file_size:
                part, _ = await fetch_task_part(session, url, file.file_digest, offset)
                output.write(part)
        if hashlib.sha256(content := path.read_bytes()).digest() != file.file_digest:
            path.unlink()
            raise VerificationError("the task's file does not match file_digest")
        session.application.accept_task_file(file.task, content)
        if session.application.has_task(file.task):
            path.unlink()
