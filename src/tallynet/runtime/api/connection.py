"""One HTTP/1.1 connection: h11 parses and frames, and this module does the I/O."""

import asyncio
import contextlib
import math
import socket
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Any, NamedTuple, cast

import h11

from tallynet.runtime.api.exchange import (
    MAX_BODY_BYTES,
    ApiError,
    Request,
    Response,
    check_body_size,
    log_request_failure,
)
from tallynet.runtime.tasks import start_background_task

MAX_HEADER_BYTES = 65_536
# Above this sum of the large bodies in one direction, the longest stalled clients are disconnected.
MAX_TRANSFER_BYTES = 128 * 2**20
STALL_TIMEOUT_SECONDS = 5.0
RESERVATION_TIMEOUT_SECONDS = 20.0  # after its last wait, since a second fetch may never end
_POLL_SECONDS = 0.05
IDLE_TIMEOUT_SECONDS = 3_600
_CHUNK_BYTES = 256 * 2**10
MAX_SMALL_BODY_BYTES = _CHUNK_BYTES

# An exception of a handler other than `ApiError` closes the connection with no answer, and is
# logged unless it is a `ConnectionError`.
Handler = Callable[[Request], Awaitable[Response]]
_Buffer = bytes | bytearray | memoryview


class _Reservation(NamedTuple):
    start_poll: int
    last_poll: int
    byte_count: int


class ConnectionGroup:
    """The connections of one server, and the memory that their clients hold."""

    def __init__(self, max_connection_count: float = math.inf) -> None:
        self._max_connection_count = max_connection_count
        self.connections: dict[Connection, None] = {}  # oldest first
        self._bodies: dict[Connection, _Buffer] = {}  # in the order of their latest progress
        self._poll_count = 0  # the clock of stalls, which a blocked event loop does not advance
        self._progress_polls: dict[Connection, int] = {}
        self._start_polls: dict[Connection, int] = {}
        self._reservations: dict[asyncio.Task[Any] | None, _Reservation] = {}  # oldest first

    def add_connection(self, connection: "Connection") -> None:
        self.connections[connection] = None
        if len(self.connections) > self._max_connection_count:
            del self.connections[oldest := next(iter(self.connections))]
            oldest.abort_transport()

    async def wait_for_capacity(self, byte_count: int) -> None:
        """Wait until a response of `byte_count` bytes would disconnect only stalled clients.

        A wait reserves them until `release_reservation`. `byte_count` is 0 for a shared body.
        """
        task = asyncio.current_task()
        while not self._has_capacity(byte_count):
            previous = self._reservations.get(task)
            start_poll = previous.start_poll if previous else self._poll_count
            self._reservations[task] = _Reservation(start_poll, self._poll_count, byte_count)
            next_poll = self._poll_count + 1  # concurrent waits advance the clock only once
            await asyncio.sleep(_POLL_SECONDS)
            self._poll_count = max(self._poll_count, next_poll)

    def release_reservation(self) -> None:
        self._reservations.pop(asyncio.current_task(), None)

    def _has_capacity(self, byte_count: int) -> bool:
        """The responses that overtake the oldest reservation must fit beside it."""
        if reservation := self._find_earlier_reservation():
            overtaking_bytes = self._count_active_bytes(reservation.start_poll + 1) + byte_count
            if overtaking_bytes + reservation.byte_count > MAX_TRANSFER_BYTES:
                return False
        active_bytes = self._count_active_bytes()
        return not (active_bytes and byte_count) or active_bytes + byte_count <= MAX_TRANSFER_BYTES

    def _find_earlier_reservation(self) -> _Reservation | None:
        """Return the oldest unexpired reservation, unless it is that of the current task."""
        first_poll = self._poll_count - RESERVATION_TIMEOUT_SECONDS / _POLL_SECONDS
        for task, reservation in self._reservations.items():
            if task is asyncio.current_task():
                break
            if task and not task.done() and reservation.last_poll > first_poll:
                return reservation
        return None

    def _count_active_bytes(self, minimum_start_poll: int = 0) -> int:
        """Return the size of the distinct responses whose clients have not stalled."""
        first_poll = self._poll_count - STALL_TIMEOUT_SECONDS / _POLL_SECONDS
        sizes = {
            id(body): len(body)
            for connection, body in self._bodies.items()
            if self._progress_polls[connection] > first_poll and not _is_upload(body)
            if self._start_polls[connection] >= minimum_start_poll
        }
        return sum(sizes.values())

    def record_progress(self, connection: "Connection", body: _Buffer) -> None:
        """A body that several connections send counts once."""
        if len(body) <= MAX_SMALL_BODY_BYTES:
            return
        start_poll = self._start_polls.get(connection, self._poll_count)
        self.release_body(connection)
        self._start_polls[connection] = start_poll
        self._bodies[connection], self._progress_polls[connection] = body, self._poll_count
        sizes: dict[int, int] = {}
        total_bytes = 0
        for other, other_body in reversed(list(self._bodies.items())):
            if id(other_body) in sizes or _is_upload(other_body) != _is_upload(body):
                continue
            size = min(len(other_body), MAX_TRANSFER_BYTES * 3 // 4)  # labels fit beside any tally
            if sizes and total_bytes + size > MAX_TRANSFER_BYTES:
                self.release_body(other)
                other.abort_transport()
            else:
                sizes[id(other_body)] = size
                total_bytes += size

    def release_body(self, connection: "Connection") -> None:
        self._bodies.pop(connection, None)
        self._progress_polls.pop(connection, None)
        self._start_polls.pop(connection, None)


def _is_upload(body: _Buffer) -> bool:
    return isinstance(body, bytearray)


class Connection(asyncio.Protocol):
    """Serves requests in order. The loss of the connection cancels the current one."""

    def __init__(self, handle_request: Handler, group: ConnectionGroup) -> None:
        self._handle_request = handle_request
        self._group = group
        self._http = h11.Connection(h11.SERVER, MAX_HEADER_BYTES)
        self._state: dict[str, Any] = {}
        self._unparsed_bytes = 0  # received since h11 last needed data
        self._is_closing = False
        self._has_input = asyncio.Event()
        self._is_writable = asyncio.Event()
        self._is_writable.set()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        # A larger send buffer would hide the progress of a slow reader.
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2**17)
        self._group.add_connection(self)
        self.task = start_background_task(self._serve_requests())

    def connection_lost(self, exc: Exception | None) -> None:
        self._group.connections.pop(self, None)
        self._group.release_body(self)
        self.task.cancel()
        del self.task  # its traceback refers to this object, and to the body of a response

    def data_received(self, data: bytes) -> None:
        if self._is_closing:
            return
        self._http.receive_data(data)
        self._unparsed_bytes += len(data)
        if self._unparsed_bytes > _CHUNK_BYTES:
            self._transport.pause_reading()
        self._has_input.set()

    def pause_writing(self) -> None:
        self._is_writable.clear()

    def resume_writing(self) -> None:
        self._is_writable.set()

    def abort_transport(self) -> None:
        self._transport.abort()

    async def _serve_requests(self) -> None:
        try:
            while await self._serve_request():
                self._http.start_next_cycle()
                await asyncio.sleep(0)  # pipelined requests must not block other events
            # Closing with unread input would reset the connection, and discard the response.
            self._is_closing = True
            if not self._transport.is_closing():
                self._transport.write_eof()
                self._transport.resume_reading()
                await asyncio.sleep(IDLE_TIMEOUT_SECONDS)
        except (ConnectionError, TimeoutError):
            pass
        except Exception as error:
            log_request_failure(error)
        finally:
            self._transport.abort()

    async def _serve_request(self) -> bool:
        """Return whether the connection can carry another request."""
        head = None
        try:
            head, head_bytes = await self._receive_head()
            if head_bytes > MAX_HEADER_BYTES:  # h11 limits only a head that is incomplete
                raise h11.RemoteProtocolError("", HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE)
            self._request_body(head)
            request = Request(
                head.method,
                head.target,
                head.headers,
                self._read_body,
                self._state,
                self._group.wait_for_capacity,
            )
            response = await self._handle_request(request)
        except ApiError as error:
            response = error.build_response()
        except h11.RemoteProtocolError as error:
            response = _build_protocol_error(error).build_response()
        finally:
            self._group.release_reservation()
        self._skip_received_body()
        await self._send_response(response, has_body=head is None or head.method != b"HEAD")
        return self._http.our_state is h11.DONE

    async def _receive_head(self) -> tuple[h11.Request, int]:
        """Return the head and its size in bytes."""
        received_bytes = len(self._http.trailing_data[0])
        while (event := self._http.next_event()) is h11.NEED_DATA:
            received_bytes += await self._receive_input()
        return cast(h11.Request, event), received_bytes - len(self._http.trailing_data[0])

    def _request_body(self, head: h11.Request) -> None:
        """Java 17's `HttpClient` reads no error that it gets in place of `100 Continue`."""
        if (
            self._http.they_are_waiting_for_100_continue
            and int(dict(head.headers).get(b"content-length", 0)) <= MAX_BODY_BYTES
        ):
            self._write_events(h11.InformationalResponse(status_code=100, headers=[]))

    async def _receive_input(self) -> int:
        """Wait for input, and return its size."""
        self._unparsed_bytes = 0
        self._has_input.clear()
        self._check_open()
        self._transport.resume_reading()
        async with asyncio.timeout(IDLE_TIMEOUT_SECONDS):
            await self._has_input.wait()
        return self._unparsed_bytes

    async def _read_body(self) -> bytes:
        body = bytearray()
        try:
            while not isinstance(event := self._http.next_event(), h11.EndOfMessage):
                if isinstance(event, h11.Data):
                    body += event.data
                    check_body_size(len(body))
                else:
                    self._group.record_progress(self, body)
                    await self._receive_input()
        except (h11.RemoteProtocolError, ConnectionError, TimeoutError) as error:
            raise ApiError(400, "invalid_body", "the body is malformed or incomplete") from error
        finally:
            self._group.release_body(self)
        return bytes(body)

    def _skip_received_body(self) -> None:
        with contextlib.suppress(h11.RemoteProtocolError):
            while self._http.their_state is h11.SEND_BODY:
                if self._http.next_event() is h11.NEED_DATA:
                    return

    async def _send_response(self, response: Response, has_body: bool) -> None:
        headers = [
            ("content-type", response.content_type),
            ("content-length", str(len(response.body))),
            *response.headers,
        ]
        if self._http.their_state in (h11.SEND_BODY, h11.ERROR):
            headers.append(("connection", "close"))
        status = HTTPStatus(response.status)
        events: list[h11.Event] = [
            h11.Response(status_code=status, reason=status.phrase, headers=headers)
        ]
        body = memoryview(response.body if has_body else b"")
        for offset in range(0, len(body) or 1, _CHUNK_BYTES):
            # A view in the transport's buffer would keep all of a large body in memory.
            chunk = body[offset : offset + _CHUNK_BYTES]
            events.append(h11.Data(cast(bytes, chunk) if len(chunk) == len(body) else bytes(chunk)))
            self._write_events(*events)
            events.clear()
            if not self._is_writable.is_set():
                self._group.record_progress(self, response.body)
                async with asyncio.timeout(IDLE_TIMEOUT_SECONDS):
                    await self._is_writable.wait()
        self._http.send(h11.EndOfMessage())  # no bytes: the response states its length
        self._group.release_body(self)

    def _write_events(self, *events: h11.Event) -> None:
        self._check_open()
        parts = (self._http.send_with_data_passthrough(event) or () for event in events)
        self._transport.writelines([data for part in parts for data in part])

    def _check_open(self) -> None:
        if self._transport.is_closing():
            raise ConnectionResetError


def _build_protocol_error(error: h11.RemoteProtocolError) -> ApiError:
    """h11's own message is not used, because it can quote a line with the token."""
    if error.error_status_hint == HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE:
        return ApiError(400, "invalid_request", f"the headers exceed {MAX_HEADER_BYTES} bytes")
    return ApiError(400, "invalid_request", "the request is not valid HTTP/1.1")
