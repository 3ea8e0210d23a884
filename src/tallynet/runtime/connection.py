"""One TCP connection between two peers: handshake, frames and graceful close.

    initiator                               responder
    preamble, request   ------------------>
                        <------------------ preamble, response
    empty frame, frames ------------------> (established only now: a request can be replayed)
                        <-----------------> frames

Any later empty frame means "no more frames from this side". A side that has both sent and received
one shuts down its direction of the stream, so the end of the stream confirms that the remote side
has processed every frame.
"""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple, NoReturn, Protocol, cast

from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.messages.frames_in_transit import FramesInTransit
from tallynet.runtime.dialer import CONNECT_ERRORS, Dialer
from tallynet.runtime.framing import LENGTH_BYTES, MAX_RECORD_BYTES, FrameCipher, encode_record
from tallynet.runtime.handshake import (
    PREAMBLE_BYTES,
    Authenticator,
    ExcludedError,
    Exclusion,
    Response,
    WireError,
    describe_refusal,
    write_response,
)
from tallynet.runtime.limits import TransportLimits
from tallynet.runtime.logs import log_warning
from tallynet.runtime.noise_ik import Initiator, Responder
from tallynet.runtime.sockets import (
    TcpState,
    count_kernel_bytes,
    count_unread_bytes,
    disable_keepalive,
    enable_keepalive,
    is_closing,
    read_tcp_state,
    set_low_water_mark,
    set_user_timeout,
)
from tallynet.runtime.tasks import start_background_task

MAX_HANDSHAKE_RECORD_BYTES = 4_096
# If more of a record is missing, the kernel collects it: each segment would wake the peer.
# Setting and clearing the mark costs as much as two of those wake-ups.
MIN_LOW_WATER_BYTES = 3 * 1_460
MAX_LOW_WATER_BYTES = 32_768  # for a higher mark, Linux can resize the buffer and its window


@dataclass(slots=True)
class TrafficCounters:
    """Bytes are TCP payload, with handshakes and framing."""

    sent_bytes: int = 0
    received_bytes: int = 0
    sent_frames: int = 0
    received_frames: int = 0
    handshakes: int = 0
    failures: int = 0


class TransferState(NamedTuple):
    """Bytes count from the start of the connection."""

    written_bytes: int = 0
    delivered_bytes: int = 0  # acknowledged by the remote host
    received_bytes: int = 0
    is_receiving: bool = False  # whether a frame is incomplete


class ConnectionOwner(Protocol):
    authenticator: Authenticator
    limits: TransportLimits
    counters: TrafficCounters

    def handle_accept(self, connection: "Connection") -> None: ...

    def handle_request(self, connection: "Connection") -> None:
        """The key is authorized. The owner calls `send_response` or `refuse_request`."""

    def handle_established(self, connection: "Connection") -> None: ...

    def handle_frame(self, connection: "Connection", frame: bytes) -> None: ...

    def handle_partial_frame(self, connection: "Connection") -> None:
        """Another record of a long frame has arrived."""

    def handle_partial_read(self, connection: "Connection") -> None:
        """The received bytes end inside a frame."""

    def handle_close_request(self, connection: "Connection") -> None: ...

    def handle_exclusion(self, exclusion: Exclusion) -> None:
        """A dial was refused for a reason that applies to all dials. `handle_end` follows."""

    def handle_end(self, connection: "Connection", failure: str | None) -> None:
        """The last event, unless the owner aborts. `failure` is None after a graceful close."""


class Connection(asyncio.Protocol):
    _stream: asyncio.Transport
    _initiator: Initiator  # of an outbound connection, during its handshake
    _responder: Responder  # of an inbound one

    def __init__(self, owner: ConnectionOwner) -> None:
        self.peer = -1  # of an inbound connection: unknown until its request has arrived
        self.remote_link_id = b""
        self.remote_public_key = b""
        self.local_address = ""  # set on an outbound connection
        self.remote_address = ""  # set on an inbound connection, unless it has been reset
        self.is_connected = False
        self.is_refused = False  # by the remote host, on which no process listens
        self.has_received_eof = False
        self.is_closing = False
        self._owner = owner
        self._loop = asyncio.get_running_loop()
        self._request: tuple[Member, bytes] | None = None  # set on an outbound connection
        self._dial_task: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._cipher: FrameCipher | None = None
        self._handle_record: Callable[[bytes], None] = self._handle_request
        self._max_record_bytes = MAX_HANDSHAKE_RECORD_BYTES
        self._buffer = b""
        self._written_bytes = self._received_bytes = 0
        self._delivered_bytes = 0  # as of the last count
        self._is_timeout_extended = False
        self._in_transit = FramesInTransit()
        self._low_water_bytes = 1
        # Of an incomplete frame: the time and the received bytes of the last check of progress.
        self._progress: tuple[float, int] | None = None
        self._remote_preamble = b""
        self._has_remote_closed = False
        self._has_ended = False

    def dial_peer(self, remote: Member, link_id: bytes, dialer: Dialer) -> None:
        self.peer, self.remote_public_key = remote.index, remote.public_key
        self._request = (remote, link_id)
        self._handle_record = self._handle_response
        self._dial_task = start_background_task(self._open_stream(remote, dialer))

    def send_response(self, link_id: bytes) -> None:
        message, ciphers = write_response(self._responder, Response(link_id))
        del self._responder
        self._write_handshake_record(message)
        self._cipher = FrameCipher(ciphers)
        self._handle_record = self._handle_confirmation

    def refuse_request(self, refusal: str | Removal) -> NoReturn:
        response = self._owner.authenticator.build_refusal(refusal)
        self._write_handshake_record(write_response(self._responder, response)[0])
        raise WireError(describe_refusal(refusal))

    def send_frame(self, frame: bytes) -> None:
        assert self._cipher is not None
        if not self._in_transit.contains_frame(frame, self._count_delivered_bytes):
            self._write_bytes(self._cipher.encrypt_frame(frame))
            self._in_transit.add_frame(frame, self._written_bytes)

    @property
    def is_known_delivered(self) -> bool:
        """Whether the remote host has acknowledged every byte. It needs no system call."""
        return self._delivered_bytes == self._written_bytes

    def get_queued_bytes(self) -> int:
        return self._stream.get_write_buffer_size()

    def count_incomplete_frame_bytes(self) -> int:
        assert self._cipher is not None
        return self._cipher.count_incomplete_frame_bytes()

    def read_tcp_state(self) -> TcpState:
        return read_tcp_state(self._stream)

    def read_transfer_state(self) -> TransferState:
        if self._has_ended:
            return TransferState()
        if not self.is_connected:
            return TransferState(written_bytes=1)  # the SYN
        sent = (self._written_bytes, self._count_delivered_bytes())
        return TransferState(*sent, self._count_received_bytes(), self._has_partial_frame())

    def check_progress(self) -> None:
        """End the connection if a frame arrives too slowly. Repeat it while one is incomplete."""
        limits, now = self._owner.limits, time.monotonic()
        if not self._has_partial_frame():
            return
        if self._progress is None:
            self._progress = (now, self._count_received_bytes())
        elif now >= self._progress[0] + limits.frame_progress_seconds:
            byte_count = self._count_received_bytes()
            if byte_count < self._progress[1] + limits.frame_progress_bytes:
                self._reject_connection(WireError("a frame is arriving too slowly"))
            self._progress = (now, byte_count)

    def extend_timeouts(self, is_extended: bool) -> None:
        was_extended, self._is_timeout_extended = self._is_timeout_extended, is_extended
        if is_extended != was_extended and self.is_connected and not is_closing(self._stream):
            limits = self._owner.limits
            extension = limits.congestion_extension_seconds if is_extended else 0
            set_user_timeout(self._stream, limits.unacknowledged_timeout_seconds + extension)

    def enable_keepalive(self) -> None:
        if not self._stream.is_closing():
            enable_keepalive(self._stream, self._owner.limits.keepalive_idle_seconds)

    def close_gracefully(self) -> None:
        if not self.is_closing:
            self.is_closing = True
            self.send_frame(b"")
            self._start_timeout(self._owner.limits.handshake_timeout_seconds, "close")

    def abort(self) -> None:
        """Release everything. The owner gets no further event."""
        self._has_ended = True
        self._cancel_timer()
        self._handle_record = _ignore_record  # also breaks a reference cycle
        if self._dial_task is not None:
            self._dial_task.cancel()
        if self.is_connected and not self._stream.is_closing():
            self._stream.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._stream = cast(asyncio.Transport, transport)
        self._dial_task = None
        self.is_connected, self._is_timeout_extended = True, False
        if self._has_ended:
            self._stream.abort()
            return
        set_user_timeout(transport, self._owner.limits.unacknowledged_timeout_seconds)
        self._start_timeout(self._owner.limits.handshake_timeout_seconds, "handshake")
        if self._request is None:
            self.remote_address = (transport.get_extra_info("peername") or [""])[0]
            self._owner.handle_accept(self)
            return
        try:
            self._initiator = self._owner.authenticator.start_handshake(*self._request)
        except WireError as error:
            self._reject_connection(error)
        else:
            enable_keepalive(transport, self._owner.limits.response_delay_seconds)
            self._write_handshake_record(self._initiator.request)

    def data_received(self, data: bytes) -> None:
        self._owner.counters.received_bytes += len(data)
        self._received_bytes += len(data)
        if self._buffer:
            data = self._buffer + data
        try:
            self._buffer = self._consume_records(data)
        except WireError as error:
            self._reject_connection(error)
        if self._buffer or self._low_water_bytes > 1:
            self._update_low_water_mark()
        if self._has_partial_frame():
            self._owner.handle_partial_read(self)

    def eof_received(self) -> None:
        self.has_received_eof = True
        self._end_connection(None if self._has_remote_closed else "closed by the remote side")

    def connection_lost(self, exc: Exception | None) -> None:
        self._end_connection(str(exc) if exc else "closed")

    async def _open_stream(self, remote: Member, dialer: Dialer) -> None:
        try:
            addresses = await dialer.resolver.resolve_host(remote.host)
            self._start_timeout(self._owner.limits.connect_timeout_seconds, "connect")
            tcp_socket = await dialer.connect_socket(addresses, remote.port)
            self._dial_task = None  # from here on, connection_made completes an abort
            self.local_address = tcp_socket.getsockname()[0]
            await self._loop.create_connection(lambda: self, sock=tcp_socket)
        except CONNECT_ERRORS as error:
            self._dial_task, self.is_refused = None, isinstance(error, ConnectionRefusedError)
            self._end_connection(str(error))

    def _consume_records(self, data: bytes) -> bytes:
        """Handle each complete record of `data`, and return the remaining bytes."""
        offset, size = 0, len(data)
        if not self._remote_preamble:
            if size < PREAMBLE_BYTES:
                return data
            self._handle_preamble(data[:PREAMBLE_BYTES])
            offset = PREAMBLE_BYTES
        while (start := offset + LENGTH_BYTES) <= size and not self._has_ended:
            length = data[offset] << 8 | data[offset + 1]
            if length > self._max_record_bytes:
                raise WireError(f"a handshake record has {length} bytes")
            if start + length > size:
                break
            offset = start + length
            self._handle_record(data[start:offset])
        return data[offset:]

    def _handle_preamble(self, preamble: bytes) -> None:
        self._remote_preamble = preamble
        try:
            self._owner.authenticator.check_preamble(preamble)
        except WireError:
            if self._request is None:  # lets the initiator log the difference too
                self._write_bytes(self._owner.authenticator.preamble)
            raise

    def _handle_request(self, message: bytes) -> None:
        authenticator = self._owner.authenticator
        self._responder, request = authenticator.read_request(self._remote_preamble, message)
        self.remote_public_key = self._responder.remote_public_key
        if refusal := authenticator.find_refusal(request, self.remote_public_key):
            self.refuse_request(refusal)
        versions = (request.peer, self._remote_preamble, request.cluster_version)
        if refusal := authenticator.find_version_refusal(*versions):
            self.refuse_request(refusal)
        self.peer, self.remote_link_id = request.peer, request.link_id
        self._handle_record = _reject_record
        self._owner.handle_request(self)

    def _handle_response(self, message: bytes) -> None:
        try:
            response, ciphers = self._owner.authenticator.read_response(
                self._initiator, self.peer, self._remote_preamble, message
            )
        except ExcludedError as error:
            self._owner.handle_exclusion(error.exclusion)
            raise
        self.remote_link_id = response.link_id
        if not self._stream.is_closing():
            disable_keepalive(self._stream)
        del self._initiator
        self._cipher = FrameCipher(ciphers)
        self.send_frame(b"")
        self._mark_established()

    def _handle_confirmation(self, message: bytes) -> None:
        assert self._cipher is not None
        if self._cipher.decrypt_record(message) != b"":
            raise WireError("the first frame is not empty")
        self._mark_established()

    def _handle_data(self, message: bytes) -> None:
        assert self._cipher is not None
        frame = self._cipher.decrypt_record(message)
        if frame:
            self._progress = None
            self._owner.handle_frame(self, frame)
        elif frame is None:
            self._owner.handle_partial_frame(self)
        else:
            self._has_remote_closed = True
            self._handle_record = _reject_record
            self.close_gracefully()
            if not self._stream.is_closing():
                self._stream.write_eof()
            self._owner.handle_close_request(self)

    def _mark_established(self) -> None:
        self._cancel_timer()
        self._max_record_bytes = MAX_RECORD_BYTES
        self._handle_record = self._handle_data
        self._owner.counters.handshakes += 1
        self._owner.handle_established(self)

    def _write_handshake_record(self, message: bytes) -> None:
        self._write_bytes(self._owner.authenticator.preamble + encode_record(message))

    def _write_bytes(self, data: bytes) -> None:
        # A stream that has failed calls connection_lost only in the next iteration of the loop.
        if not self._stream.is_closing():
            self._owner.counters.sent_bytes += len(data)
            self._written_bytes += len(data)
            self._stream.write(data)

    def _count_delivered_bytes(self) -> int:
        if not self.is_known_delivered:
            pending_bytes = self.get_queued_bytes() + count_kernel_bytes(self._stream)
            self._delivered_bytes = self._written_bytes - pending_bytes
        return self._delivered_bytes

    def _has_partial_frame(self) -> bool:
        if self._has_ended or self._cipher is None:
            return False
        return bool(self._buffer or self._cipher.count_incomplete_frame_bytes())

    def _count_received_bytes(self) -> int:
        unread_bytes = count_unread_bytes(self._stream) if self._low_water_bytes > 1 else 0
        return self._received_bytes + unread_bytes

    def _update_low_water_mark(self) -> None:
        buffer, missing_bytes = self._buffer, 0
        if len(buffer) >= LENGTH_BYTES and self._max_record_bytes == MAX_RECORD_BYTES:
            missing_bytes = LENGTH_BYTES + int.from_bytes(buffer[:LENGTH_BYTES]) - len(buffer)
        byte_count = (
            min(missing_bytes, MAX_LOW_WATER_BYTES) if missing_bytes > MIN_LOW_WATER_BYTES else 1
        )
        if byte_count != self._low_water_bytes:
            self._low_water_bytes = byte_count
            set_low_water_mark(self._stream, byte_count)

    def _start_timeout(self, timeout_seconds: float, phase: str) -> None:
        self._cancel_timer()
        limit_seconds = timeout_seconds + self._owner.limits.congestion_extension_seconds

        def handle_timeout(elapsed_seconds: float) -> None:
            next_seconds = elapsed_seconds + timeout_seconds
            if self._is_timeout_extended and next_seconds <= limit_seconds:
                self._timer = self._loop.call_later(timeout_seconds, handle_timeout, next_seconds)
            else:
                self._end_connection(f"{phase} timeout after {elapsed_seconds:g} s")

        self._timer = self._loop.call_later(timeout_seconds, handle_timeout, timeout_seconds)

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _reject_connection(self, error: WireError) -> None:
        address = self._stream.get_extra_info("peername")
        remote = self.peer if self.peer >= 0 else None
        log_warning("connection_rejected", remote=remote, address=address, reason=str(error))
        if self._cipher is None:
            self._stream.close()  # unlike abort, it sends the refusal that is still buffered
        self._end_connection(str(error))

    def _end_connection(self, failure: str | None) -> None:
        if not self._has_ended:
            self.abort()
            self._owner.handle_end(self, failure)


def _ignore_record(_: bytes) -> None:
    pass


def _reject_record(_: bytes) -> None:
    raise WireError("a record arrived when none was expected")
