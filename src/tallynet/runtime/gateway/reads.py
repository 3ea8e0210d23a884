"""Answers the `Read` of a phone from this server's HTTP API."""

import asyncio
from collections.abc import Callable

from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.runtime.api.application import list_routes
from tallynet.runtime.api.exchange import ApiError, Request, log_request_failure
from tallynet.runtime.api.router import RouteTable
from tallynet.runtime.driver import Driver
from tallynet.runtime.tasks import start_background_task
from tallynet.voter_protocol.bodies import Response
from tallynet.voter_protocol.statements import Read

READ_PATHS = (
    "/v1/status",
    "/v1/rounds/{round}",
    "/v1/rounds/{round}/tally",
    "/v1/decisions/{height}",
    "/v1/settings",
    "/v1/versions",
    "/v1/members",
    "/v1/attendance",
)
MAX_READ_COUNT = 256  # in progress
MAX_LARGE_READ_COUNT = 4  # of tallies and of the members, which grow with the fleet
MAX_PHONE_SHARE = 1 / 2  # of each limit, for the reads of one phone


class PhoneReads:
    def __init__(self, driver: Driver) -> None:
        self._table = RouteTable(route for route in list_routes(driver) if route.path in READ_PATHS)
        self._tasks: dict[asyncio.Task[None], tuple[int, bool]] = {}  # the voter, and is_large

    def handle_read(self, read: Read, send_response: Callable[[Response, bytes], None]) -> None:
        try:
            request = _build_request(read)
        except ApiError as error:
            raise RefusalError("invalid_request", str(error)) from error
        is_large = request.path.endswith(("/tally", "/members"))
        _check_capacity([voter for voter, _ in self._tasks.values()], read.voter, MAX_READ_COUNT)
        if is_large:
            voters = [voter for voter, is_counted in self._tasks.values() if is_counted]
            _check_capacity(voters, read.voter, MAX_LARGE_READ_COUNT)
        task = start_background_task(self._answer_request(request, send_response))
        self._tasks[task] = (read.voter, is_large)
        task.add_done_callback(self._tasks.pop)

    def cancel_reads(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def _answer_request(
        self, request: Request, send_response: Callable[[Response, bytes], None]
    ) -> None:
        try:
            response = await self._table.handle_request(request)
        except ApiError as error:
            response = error.build_response()
        except Exception as error:  # as over HTTP, it ends one request and not the peer
            log_request_failure(error)
            response = ApiError(503, "catching_up", "the read has failed").build_response()
        send_response(Response(response.status, response.content_type), bytes(response.body))


def _check_capacity(active_voters: list[int], voter: int, limit: int) -> None:
    if len(active_voters) >= limit or active_voters.count(voter) >= MAX_PHONE_SHARE * limit:
        raise RefusalError("overloaded", "too many reads of phones are in progress")


def _build_request(read: Read) -> Request:
    """The phone repeats a request that has to wait, and can use only its own permissions."""

    async def read_body() -> bytes:
        return b""

    async def wait_for_capacity(_: int) -> None:
        """`MAX_LARGE_READ_COUNT` is the limit. A suspension would count as a full buffer."""

    request = Request(b"GET", read.target.encode(), (), read_body, {}, wait_for_capacity)
    request.query.pop("timeout", None)
    request.phone = read.voter
    return request
