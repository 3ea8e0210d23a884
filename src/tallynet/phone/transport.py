"""HTTPS requests, each within a timeout."""

import contextlib
import http.client
import random
import re
import socket
import ssl
import threading
import urllib.parse
from collections.abc import Sequence
from dataclasses import dataclass
from http import HTTPStatus
from typing import NamedTuple

from tallynet.phone.platform import (
    CONNECT_TIMEOUT_SECONDS,
    SOCKET_TIMEOUT_SECONDS,
    HttpRequest,
    IncompleteAnswerError,
    ServerError,
)
from tallynet.phone.tls_root import extend_root_validity
from tallynet.protocol.genesis import MAXIMUM_PROBE_COUNT
from tallynet.runtime.dialer import Dialer
from tallynet.runtime.hosts import resolve_host
from tallynet.voter_protocol.bodies import MAX_ENVELOPE_BYTES
from tallynet.voter_protocol.codec import compute_max_payload_size
from tallynet.voter_protocol.statements import Task

# A server accepts a body for 30 s. The limit also stops one that sends a byte at a time.
REQUEST_TIMEOUT_SECONDS = 45.0
MAX_RETRY_AFTER_SECONDS = 3600
MAX_BODY_BYTES = compute_max_payload_size(Task(MAXIMUM_PROBE_COUNT, 2, "")) + MAX_ENVELOPE_BYTES
# Of a `Read`, which can be a tally. A server closes a connection after that time.
READ_TIMEOUT_SECONDS, MAX_READ_BYTES = 120.0, 2**30
_MAX_ERROR_BYTES = 500


@dataclass
class BodyCounters:
    sent_bytes: int = 0
    received_bytes: int = 0


class _LastAddress(NamedTuple):
    address: str = ""
    has_failed: bool = False


class HttpsTransport:
    """Keeps its connections to the last server open. Several threads can use it at once."""

    def __init__(self, source_host: str = "", counters: BodyCounters | None = None) -> None:
        """It connects from `source_host`, if that is an address of this machine."""
        self._source_host = source_host
        self._counters = counters or BodyCounters()
        self._lock = threading.Lock()
        self._endpoint: tuple[str, bytes] | None = None
        self._idle: list[_Connection] = []
        self._addresses: dict[str, _LastAddress] = {}  # by host name and port
        self._exchanges: set[_Exchange] = set()
        self._is_closed = False

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            self._close_idle_connections()
            for exchange in self._exchanges:
                exchange.cancel_request()

    def leave_server(self, url: str) -> None:
        """See `Platform.leave_server`."""
        with self._lock, contextlib.suppress(ValueError):  # no request has used an invalid URL
            netloc = urllib.parse.urlsplit(url).netloc
            if last := self._addresses.get(netloc):
                self._addresses[netloc] = last._replace(has_failed=True)
            if self._endpoint and self._endpoint[0] == netloc:
                self._close_idle_connections()

    def send_request(self, request: HttpRequest) -> tuple[int, bytes]:
        """See `Platform.send_request`."""
        try:
            parts = urllib.parse.urlsplit(request.url)
            connection = self._take_connection(endpoint := (parts.netloc, request.tls_root))
        except (ValueError, ssl.SSLError, http.client.InvalidURL) as error:
            raise ServerError("no_answer", f"the server list is unusable: {error}") from error
        # The socket's timeout covers neither name resolution nor a slow answer.
        exchange = _Exchange(connection, parts.path, request)
        with self._lock:
            self._exchanges.add(exchange)
            if self._is_closed:
                exchange.cancel_request()
        is_read = request.route == "read"
        try:
            exchange.start()
            limit = READ_TIMEOUT_SECONDS if is_read else REQUEST_TIMEOUT_SECONDS
            exchange.join(min(request.timeout_seconds, limit))
        finally:
            with self._lock:
                self._exchanges.remove(exchange)
                self._counters.sent_bytes += len(request.body or b"") if exchange.status else 0
                self._counters.received_bytes += len(exchange.content)
                if connection.address:
                    self._addresses[parts.netloc] = _LastAddress(connection.address)
                if not exchange.is_complete and endpoint == self._endpoint:
                    self._close_idle_connections()  # the phone's own address may have changed
                if exchange.is_alive():
                    exchange.cancel_request()
                elif exchange.is_complete and endpoint == self._endpoint and not self._is_closed:
                    self._idle.append(connection)
                else:
                    connection.close()
        is_complete = exchange.is_complete  # first, since a cancelled thread may still append
        status, content = exchange.status, bytes(exchange.content)
        if status == 0:
            raise ServerError("no_answer", exchange.failure)
        if status not in (HTTPStatus.OK, HTTPStatus.ACCEPTED):
            raise parse_error(status, content, exchange.retry_after)
        if not is_complete:
            raise IncompleteAnswerError(status, content)
        return status, content

    def _take_connection(self, endpoint: tuple[str, bytes]) -> "_Connection":
        with self._lock:
            if endpoint != self._endpoint:
                self._endpoint = endpoint
                self._close_idle_connections()
            if self._idle:
                return self._idle.pop()
        netloc, tls_root = endpoint
        connection = _Connection(netloc, extend_root_validity(tls_root), self._source_host)
        connection.last_address = self._addresses.get(netloc, _LastAddress())
        return connection

    def _close_idle_connections(self) -> None:
        while self._idle:
            self._idle.pop().close()


def connect_socket(
    source_host: str, addresses: Sequence[str], port: int, timeout_seconds: float | None
) -> socket.socket:
    """Try each of `addresses`, from the source address that a peer would choose for it."""
    source_addresses = []
    with contextlib.suppress(OSError):
        source_addresses = resolve_host(source_host) if source_host else []
    dialer, errors = Dialer(source_addresses, is_source_required=False), []
    for address in addresses:
        source = dialer.select_source(address)
        try:
            return socket.create_connection(
                (address, port), timeout_seconds, (source, 0) if source else None
            )
        except OSError as error:
            errors.append(error)
    raise errors[0]  # that of the preferred address


def verify_server_certificate(url: str, tls_root: bytes) -> bytes:
    """Return it in DER. Raise `ssl.SSLCertVerificationError` if a phone would, or an `OSError`."""
    with contextlib.closing(_Connection(urllib.parse.urlsplit(url).netloc, tls_root, "")) as link:
        link.timeout = CONNECT_TIMEOUT_SECONDS
        link.connect()
        return link.sock.getpeercert(binary_form=True) or b""


class _Connection(http.client.HTTPSConnection):
    def __init__(self, address: str, tls_root: bytes, source_host: str) -> None:
        self._tls_context = ssl.create_default_context(cadata=tls_root or None)
        # The default depends on the Python version. With these, it accepts what Java accepts.
        self._tls_context.verify_flags = (
            ssl.VERIFY_X509_TRUSTED_FIRST | ssl.VERIFY_X509_PARTIAL_CHAIN
        )
        self._source_host = source_host
        self.last_address = _LastAddress()  # it is tried first, or last if it has failed
        self.address = ""  # the one that it has connected to
        super().__init__(address, context=self._tls_context)

    def connect(self) -> None:
        """A server that is down costs less time than a handshake on a slow link may take."""
        addresses, last = resolve_host(self.host), self.last_address
        if last.address in addresses:
            start = addresses.index(last.address) + last.has_failed
        else:  # a random one of the preferred family
            indices = [i for i, a in enumerate(addresses) if (":" in a) == (":" in addresses[0])]
            start = random.SystemRandom().choice(indices)
        addresses = addresses[start:] + addresses[:start]
        with connect_socket(self._source_host, addresses, self.port, self.timeout) as tcp_socket:
            self.address = tcp_socket.getpeername()[0]
            self.last_address = _LastAddress(self.address)
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            tcp_socket.settimeout(SOCKET_TIMEOUT_SECONDS)
            name = self.host.removesuffix(".")  # a certificate has no trailing dot
            self.sock = self._tls_context.wrap_socket(tcp_socket, server_hostname=name)


class _Exchange(threading.Thread):
    """It closes the connection unless the answer is complete."""

    def __init__(self, connection: _Connection, base_path: str, request: HttpRequest) -> None:
        super().__init__(name="tallynet-request", daemon=True)
        self._connection, self._request = connection, request
        self._path = f"{base_path}/v1/{request.route}?{urllib.parse.urlencode(request.query)}"
        self._max_bytes = MAX_READ_BYTES if request.route == "read" else MAX_BODY_BYTES
        self._is_cancelled = False
        self.is_complete = False
        self.status = 0
        self.content = bytearray()
        self.retry_after = ""
        self.failure = "the request timed out"

    def cancel_request(self) -> None:
        self._is_cancelled = True
        if (connected_socket := self._connection.sock) is not None:
            with contextlib.suppress(OSError):
                # `SSLSocket.shutdown` would remove the TLS layer under the other thread.
                socket.socket.shutdown(connected_socket, socket.SHUT_RDWR)

    def run(self) -> None:
        try:
            with self._get_response() as response:
                self.retry_after = response.getheader("Retry-After", "")
                self.status = response.status
                while chunk := response.read1(64 * 1024):
                    if len(self.content) + len(chunk) > self._max_bytes:
                        self.status = 0
                        raise ValueError(f"the answer exceeds {self._max_bytes} bytes")
                    self.content += chunk
                self.is_complete = not (response.length or self._is_cancelled)
        except (OSError, ValueError, http.client.HTTPException) as error:
            if not self._is_cancelled:
                self.failure = str(error) or repr(error)
        if not self.is_complete:
            self._connection.close()

    def _get_response(self) -> http.client.HTTPResponse:
        if (
            self._connection.sock is not None
        ):  # the server may have closed it while the application computed
            with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                return self._send_request()
            self._connection.close()
        return self._send_request()

    def _send_request(self) -> http.client.HTTPResponse:
        if self._connection.sock is None and not self._is_cancelled:
            self._connection.timeout = self._request.connect_timeout_seconds
            self._connection.connect()
        if self._is_cancelled:
            raise TimeoutError
        self._connection.sock.settimeout(self._request.socket_timeout_seconds)
        if self._request.body is None:
            self._connection.request(
                "GET", self._path, None, {"Authorization": self._request.authorization}
            )
        else:
            headers = {"Content-Type": "application/octet-stream"}
            self._connection.request("PUT", self._path, self._request.body, headers)
        return self._connection.getresponse()


def parse_error(status: int, content: bytes, retry_after: str) -> ServerError:
    delay = int(retry_after) if re.fullmatch("[0-9]{1,9}", retry_after) else 0
    text = content[:_MAX_ERROR_BYTES].decode(errors="replace")
    match = re.fullmatch("([a-z_]+): (.*)", "".join(filter(str.isprintable, text)))
    code, message = match.groups() if match else ("unknown_error", f"HTTP status {status}")
    return ServerError(code, message, min(delay, MAX_RETRY_AFTER_SECONDS))
