"""The routes for the files of published tasks."""

import time

from tallynet.protocol.genesis import MAXIMUM_TASK_FILE_BYTES
from tallynet.runtime.api.bodies import BINARY_TYPE, MAX_TASK_PART_BYTES, TaskUpload
from tallynet.runtime.api.endpoints import Endpoint
from tallynet.runtime.api.exchange import ApiError, Request, Response, build_json_response
from tallynet.runtime.api.parameters import parse_digest, parse_query_size, parse_timeout
from tallynet.runtime.api.router import Route
from tallynet.runtime.driver import Driver


class TaskRoutes:
    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._peer = driver.peer
        self._store = driver.peer.task_files.store

    def list_routes(self) -> list[Route]:
        return [
            Route(Endpoint.GET_TASK_FILE, self.get_part),
            Route(Endpoint.PUT_TASK_FILE, self.put_part),
        ]

    async def get_part(self, request: Request) -> Response:
        file_digest = parse_digest("file_digest", request.path_parameters["file_digest"])
        offset = parse_query_size(request, "offset", 0, MAXIMUM_TASK_FILE_BYTES)
        deadline = time.monotonic() + parse_timeout(request)
        while (part := self._store.read_part(file_digest, offset, MAX_TASK_PART_BYTES)) is None:
            is_known = self._peer.task_files.request_file(file_digest)
            self._driver.schedule_flush()  # also, the read may have deleted a damaged file
            if self._driver.is_ready and not is_known:
                message = f"this peer keeps no task with the file {file_digest.hex()}"
                raise ApiError(404, "unknown_task", message)
            if (remaining_seconds := deadline - time.monotonic()) <= 0:
                raise ApiError(503, "catching_up", "this peer is fetching the task's file")
            await self._driver.wait_for_progress(remaining_seconds)
        return Response(part, BINARY_TYPE)

    async def put_part(self, request: Request) -> Response:
        """The answer follows the fsync and, for the last part, the verification."""
        file_digest = parse_digest("file_digest", request.path_parameters["file_digest"])
        size = parse_query_size(request, "size", 1, MAXIMUM_TASK_FILE_BYTES)
        offset = parse_query_size(request, "offset", 0, size)
        if len(data := await request.read_body()) > (
            limit := min(MAX_TASK_PART_BYTES, size - offset)
        ):
            message = f"the part has {len(data)} bytes; expected at most {limit}"
            raise ApiError(413, "body_too_large", message)
        if not self._driver.directory.config.member.is_dialable:
            message = "no other peer can fetch a file from this one; upload it to a server"
            raise ApiError(422, "invalid_order", message)
        if self._store.get_size(file_digest) not in (None, size):
            raise ApiError(422, "wrong_digest", f"the file of that digest has not {size} bytes")
        self._driver.requests.upload_task_part(file_digest, size, offset, data, time.monotonic())
        self._driver.schedule_flush()
        while self._store.get_offset(file_digest, size) == size:
            if self._store.get_size(file_digest) is not None:
                break
            await self._driver.wait_for_progress(1.0)
            if not self._store.is_begun(file_digest):
                message = f"the SHA-256 of the {size} bytes is not {file_digest.hex()}"
                raise ApiError(422, "wrong_digest", message)
        await self._driver.flush_writes()
        if self._driver.storage_error is not None:
            raise ApiError(
                503, "unavailable", f"this peer cannot write: {self._driver.storage_error}"
            )
        return build_json_response(TaskUpload(self._store.get_offset(file_digest, size)))
