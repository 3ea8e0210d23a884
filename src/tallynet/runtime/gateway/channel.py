"""The messages between a peer and one of its worker processes, and the socket that carries them.

Both ends are one program under one user, so the messages are pickled.
"""

import asyncio
import math
import pickle
import socket
import struct
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from tallynet.protocol.roles.gateway.answers import Answer

# It accompanies the descriptor of each connection: a `ConnectionOrder`.
CONNECTION_HEADER = struct.Struct("=QQQQdq")
READ_BYTES = 2**19
_FRAME_HEADER = struct.Struct("=Q")  # the size of a pickled list of messages


class ConnectionOrder(NamedTuple):
    connection_id: int
    max_body_bytes: int
    retry_after_seconds: int  # unless it is 0, the worker itself answers 503
    # That of the peer when it accepted the connection; see `Answer`. Unless it is 0, the first
    # request has already taken its address's token.
    state_version: int
    accept_time: float  # `time.monotonic`, which all processes of a machine share
    client_id: int  # the hash of its address group


class BodyLimit(NamedTuple):
    """It raises `max_body_bytes` of the connections that are open."""

    max_body_bytes: int


class EvictionOrder(NamedTuple):
    """The gateway has too many connections, and `client_id` has opened another one."""

    client_id: int


class PhoneRequest(NamedTuple):
    request_id: int
    connection_id: int
    start_time: float
    route: str
    query: Mapping[str, str]
    body: bytes
    is_first: bool = False  # of its connection


class PhoneAnswer(NamedTuple):
    request_id: int
    answer: Answer


class JobRequest(NamedTuple):
    job_id: int
    function: Callable[..., object]
    shared_ids: tuple[int, ...]
    arguments: tuple[object, ...]
    added_objects: dict[int, object]  # by shared id; the worker keeps them
    dropped_ids: list[int]


class JobResult(NamedTuple):
    job_id: int
    value: object


class WorkerReport(NamedTuple):
    """A worker sends one when it has started, and soon after each connection or job."""

    cpu_seconds: float
    closed_ids: list[int]
    own_answers: list[tuple[str, int, float]]  # the route, status and duration of each
    errors: list[str]


class Channel:
    """It sends the messages of one iteration of the event loop as one frame."""

    def __init__(
        self,
        connection: socket.socket,
        on_message: Callable[[Any], None],
        on_close: Callable[[], None],
    ) -> None:
        """`on_close` is called once, if the other process has ended."""
        self._socket, self._on_message, self._on_close = connection, on_message, on_close
        self._loop = asyncio.get_running_loop()
        self._messages: list[object] = []
        self._message_bytes = 0
        self._input, self._output = bytearray(), bytearray()
        self._buffer = memoryview(bytearray(READ_BYTES))
        self._is_blocked = self._is_closed = False
        connection.setblocking(False)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, READ_BYTES)
        self._loop.add_reader(connection.fileno(), self._read_frames)

    @property
    def unsent_bytes(self) -> int:
        return len(self._output) + self._message_bytes

    def send_message(self, message: object, byte_count: int = 0) -> None:
        """`byte_count` is what it adds to `unsent_bytes` until it is encoded."""
        if not self._messages:
            self._loop.call_soon(self._send_frame)
        self._messages.append(message)
        self._message_bytes += byte_count

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._loop.remove_reader(self._socket.fileno())
            self._loop.remove_writer(self._socket.fileno())
            self._socket.close()

    def _send_frame(self) -> None:
        frame, self._messages = pickle.dumps(self._messages, pickle.HIGHEST_PROTOCOL), []
        self._message_bytes = 0
        if not self._is_closed:
            self._output += _FRAME_HEADER.pack(len(frame))
            self._output += frame
            if not self._is_blocked:
                self._write_output()

    def _write_output(self) -> None:
        try:
            del self._output[: self._socket.send(self._output)]
        except BlockingIOError:
            pass
        except OSError:  # the next read reports the end
            self._output.clear()
        if self._is_blocked != bool(self._output):
            self._is_blocked = bool(self._output)
            if self._is_blocked:
                self._loop.add_writer(self._socket.fileno(), self._write_output)
            else:
                self._loop.remove_writer(self._socket.fileno())

    def _read_frames(self) -> None:
        try:
            data = self._buffer[: self._socket.recv_into(self._buffer)]
        except BlockingIOError:
            return
        except OSError:
            data = self._buffer[:0]
        if not data:
            self.close()
            self._on_close()
            return
        self._input += data
        while len(self._input) >= (stop := self._find_frame_end()) and not self._is_closed:
            with memoryview(self._input)[_FRAME_HEADER.size : int(stop)] as frame:
                messages = pickle.loads(frame)
            del self._input[: int(stop)]
            for message in messages:
                self._on_message(message)

    def _find_frame_end(self) -> float:
        if len(self._input) < _FRAME_HEADER.size:
            return math.inf
        return int(_FRAME_HEADER.size + _FRAME_HEADER.unpack_from(self._input)[0])
