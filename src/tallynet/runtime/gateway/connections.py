"""Terminates TLS on the connection of a phone, and limits its lifetime.

The event loop's TLS transport needs a task, three timers and a buffer of 256 KB for a connection
that has only two requests. See journal/decisions/gateway-cost.md.
"""

import asyncio
import contextlib
import math
import socket
import ssl
import time
from collections.abc import Callable

from tallynet.runtime.gateway.tls import TlsAcceptor

HANDSHAKE_TIMEOUT_SECONDS = 15.0
IDLE_TIMEOUT_SECONDS = 15.0  # until the headers of the next request are complete
# Half of it is left for the last request. A client that reads no answer is dropped at its end.
LIFETIME_SECONDS = 120.0
RECORD_BYTES = 2**14  # the most plaintext of a TLS record
BUFFER_BYTES = 2**16  # for the ciphertext of each direction
MIN_PROGRESS_BYTES_PER_SECOND = 1_000  # a slower transfer accumulates idle time
# By default, the kernel takes megabytes for a client that reads nothing, outside of any budget.
MAX_KERNEL_UNSENT_BYTES = 2**17


class TlsConnection:
    """Its owner pulls the input, so a client that sends too much only fills the kernel's buffer."""

    def __init__(
        self,
        connection: socket.socket,
        acceptor: TlsAcceptor,
        on_ready: Callable[[], None],
        on_close: Callable[[], None],
    ) -> None:
        """`on_ready` is called when `read_data` may have input, or `is_blocked` has become false.

        `on_close` is called once. Neither is called before this constructor has returned.
        """
        self._socket, self._on_ready, self._on_close = connection, on_ready, on_close
        self._loop, self._descriptor = asyncio.get_running_loop(), connection.fileno()
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = acceptor.wrap_buffers(self._incoming, self._outgoing)
        self._plaintext = self._ciphertext = memoryview(b"")  # both are unsent
        self._has_handshake = self._is_paused = self._is_blocked = False
        self._is_closing = self._is_shut_down = self._is_closed = False
        self.start_time = self.progress_time = time.monotonic()
        self._timeout: tuple[float, Callable[[], None]] | None = None  # its time and callback
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf
        self.start_timeout(HANDSHAKE_TIMEOUT_SECONDS, self.abort_connection)
        connection.setblocking(False)
        with contextlib.suppress(OSError):  # it has been reset, which the first read reports
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.setsockopt(
                socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, MAX_KERNEL_UNSENT_BYTES
            )
        self._loop.add_reader(self._descriptor, self._receive_ciphertext)

    @property
    def is_writable(self) -> bool:
        """Whether it is open, and the kernel has taken all earlier output."""
        return not (self._is_blocked or self._is_closing or self._is_closed)

    @property
    def is_reusable(self) -> bool:
        """Whether it has the time for another request."""
        return time.monotonic() < self.start_time + LIFETIME_SECONDS / 2

    @property
    def is_blocked(self) -> bool:
        """Whether it keeps output that the kernel has not taken."""
        return self._is_blocked and not self._is_closed

    def read_data(self) -> bytes:
        """Return the next record, or b"" if none is complete. It needs `is_writable`."""
        try:
            if self._incoming.pending and not self._has_handshake:
                self._tls.do_handshake()
                self._has_handshake, self._timeout = True, None
            if self._incoming.pending:
                if not (data := self._tls.read(RECORD_BYTES)):
                    self.abort_connection()
                return data
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            self._send_output()  # the alert
            self.abort_connection()
        if self._outgoing.pending:
            self._send_output()
        if self._is_paused and not self._is_closed:
            self._resume_reading()
        return b""

    def write_data(self, data: bytes, is_last: bool = False) -> None:
        """It needs `is_writable`. After the last data, input is discarded until the client closes.

        Closing a socket that has unread input would reset it, and could destroy that data.
        """
        self._plaintext, self._is_closing = memoryview(data), is_last
        self.progress_time = time.monotonic()
        if is_last and self._is_paused:
            self._resume_reading()
        self._send_output()

    def start_timeout(self, seconds: float, callback: Callable[[], None]) -> None:
        """It has no effect while another timeout is running."""
        if self._timeout is None and not self._is_closed:
            self._timeout = (time.monotonic() + seconds, callback)
            self._start_timer()

    def start_idle_timeout(self) -> None:
        self.start_timeout(IDLE_TIMEOUT_SECONDS, self.abort_connection)

    def cancel_timeout(self) -> None:
        self._timeout = None

    def abort_connection(self) -> None:
        if self._is_closed:
            return
        self._is_closed, self._timeout, on_close = True, None, self._on_close
        del self._on_ready, self._on_close  # without these cycles, the buffers are freed at once
        if self._timer is not None:
            self._timer.cancel()
        if self._is_blocked:
            self._loop.remove_writer(self._descriptor)
        self._loop.remove_reader(self._descriptor)
        self._socket.close()
        self._plaintext = self._ciphertext = memoryview(b"")  # a pending answer keeps this object
        on_close()

    def _receive_ciphertext(self) -> None:
        try:
            data = self._socket.recv(BUFFER_BYTES)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        if not data:
            self.abort_connection()
        elif not self._is_closing:
            self._record_progress(len(data))
            self._incoming.write(data)
            if self._incoming.pending >= BUFFER_BYTES:
                self._is_paused = True
                self._loop.remove_reader(self._descriptor)
            self._on_ready()

    def _record_progress(self, byte_count: int) -> None:
        earned_seconds = byte_count / MIN_PROGRESS_BYTES_PER_SECOND
        self.progress_time = min(time.monotonic(), self.progress_time + earned_seconds)

    def _resume_reading(self) -> None:
        self._is_paused = False
        self._loop.add_reader(self._descriptor, self._receive_ciphertext)

    def _send_output(self) -> None:
        try:
            while self._ciphertext or self._encrypt_output():
                self._record_progress(byte_count := self._socket.send(self._ciphertext))
                self._ciphertext = self._ciphertext[byte_count:]
        except BlockingIOError:
            if not self._is_blocked:
                self._is_blocked = True
                self._loop.add_writer(self._descriptor, self._resume_writing)
        except OSError:
            self.abort_connection()
        else:
            if self._is_blocked:
                self._is_blocked = False
                self._loop.remove_writer(self._descriptor)
            if self._is_closing:
                self.start_idle_timeout()

    def _resume_writing(self) -> None:
        self._send_output()
        if not (self._is_blocked or self._is_closed):
            self._on_ready()

    def _encrypt_output(self) -> bool:
        """Return whether there is more to send."""
        while self._plaintext and self._outgoing.pending < BUFFER_BYTES:
            self._plaintext = self._plaintext[self._tls.write(self._plaintext[:RECORD_BYTES]) :]
        if not self._plaintext:
            self._plaintext = memoryview(b"")  # an empty slice would keep its bytes
            if self._is_closing and not self._is_shut_down:
                self._is_shut_down = True
                with contextlib.suppress(ssl.SSLError):  # it does not get the client's close_notify
                    self._tls.unwrap()
        self._ciphertext = memoryview(self._outgoing.read())
        return bool(self._ciphertext)

    def _start_timer(self) -> None:
        """A timer that is too early restarts itself, so most connections need only one."""
        deadline = self.start_time + LIFETIME_SECONDS
        deadline = deadline if self._timeout is None else min(deadline, self._timeout[0])
        if deadline < self._timer_time:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_time = deadline
            self._timer = self._loop.call_later(deadline - time.monotonic(), self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer, self._timer_time, now = None, math.inf, time.monotonic()
        if now >= self.start_time + LIFETIME_SECONDS:
            self.abort_connection()
        elif self._timeout is not None and now >= self._timeout[0]:
            (_, callback), self._timeout = self._timeout, None
            callback()
        if not self._is_closed:
            self._start_timer()
