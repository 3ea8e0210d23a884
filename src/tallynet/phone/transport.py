"""One HTTPS request at a time, within a timeout."""

import contextlib
import http.client
import re
import socket
import ssl
import threading
import urllib.parse
from http import HTTPStatus

from tallynet.protocol.genesis import MAXIMUM_PROBE_COUNT
from tallynet.voter_protocol.bodies import MAX_ENVELOPE_BYTES
from tallynet.voter_protocol.codec import compute_max_payload_size
from tallynet.voter_protocol.statements import Task

SOCKET_TIMEOUT_SECONDS = 15.0  # a server may take 10 s to collect a certificate
# A server accepts a body for 30 s. The limit also stops one that sends a byte at a time.
REQUEST_TIMEOUT_SECONDS = 45.0
MAX_RETRY_AFTER_SECONDS = 3600
MAX_BODY_BYTES = compute_max_payload_size(Task(MAXIMUM_PROBE_COUNT, 2, "")) + MAX_ENVELOPE_BYTES
_MAX_ERROR_BYTES = 500


class ServerError(Exception):
    """One server has not completed a request. It is unsigned, so it changes nothing stored."""

    def __init__(self, code: str, message: str, retry_after_seconds: int = 0) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        self.retry_after_seconds = retry_after_seconds


class HttpsTransport:
    """Keeps the connection to the last server open."""

    def __init__(self) -> None:
        self._connection: http.client.HTTPSConnection | None = None
        self._endpoint: tuple[str, bytes] | None = None

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = None

    def send_request(
        self, url: str, tls_root: bytes, body: bytes | None, timeout_seconds: float
    ) -> tuple[int, bytes]:
        """GET, or PUT `body`. Return 200 or 202, and the content, which may have been cut short."""
        try:
            parts = urllib.parse.urlsplit(url)
            is_reused = self._connection is not None and self._endpoint == (parts.netloc, tls_root)
            connection = self._connection if is_reused else self._connect(parts.netloc, tls_root)
        except (ValueError, ssl.SSLError, http.client.InvalidURL) as error:
            raise ServerError("no_answer", f"the server list is unusable: {error}") from error
        assert connection is not None
        # The socket's timeout covers neither name resolution nor a slow answer.
        exchange = _Exchange(connection, f"{parts.path}?{parts.query}", body, is_reused)
        self._connection = None
        try:
            exchange.start()
            exchange.join(min(timeout_seconds, REQUEST_TIMEOUT_SECONDS))
        finally:
            if exchange.is_alive():
                exchange.cancel_request()
            elif exchange.is_complete:
                self._connection = connection
        status, content = exchange.status, bytes(exchange.content)
        if status == 0:
            raise ServerError("no_answer", exchange.failure)
        if status not in (HTTPStatus.OK, HTTPStatus.ACCEPTED):
            raise _parse_error(status, content, exchange.retry_after)
        return status, content

    def _connect(self, address: str, tls_root: bytes) -> http.client.HTTPSConnection:
        self.close()
        self._endpoint = address, tls_root
        context = ssl.create_default_context(cadata=tls_root or None)
        return http.client.HTTPSConnection(address, timeout=SOCKET_TIMEOUT_SECONDS, context=context)


class _Exchange(threading.Thread):
    """It closes the connection unless the answer is complete."""

    def __init__(
        self, connection: http.client.HTTPConnection, path: str, body: bytes | None, is_reused: bool
    ) -> None:
        super().__init__(name="tallynet-request", daemon=True)
        self._connection, self._path, self._body = connection, path, body
        self._is_reused = is_reused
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
                    if len(self.content) + len(chunk) > MAX_BODY_BYTES:
                        self.status = 0
                        raise ValueError(f"the answer exceeds {MAX_BODY_BYTES} bytes")
                    self.content += chunk
                self.is_complete = not (response.length or self._is_cancelled)
        except (OSError, ValueError, http.client.HTTPException) as error:
            if not self._is_cancelled:
                self.failure = str(error) or repr(error)
        if not self.is_complete:
            self._connection.close()

    def _get_response(self) -> http.client.HTTPResponse:
        if self._is_reused:  # the server may have closed it while the application computed
            with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                return self._send_request()
            self._connection.close()
        return self._send_request()

    def _send_request(self) -> http.client.HTTPResponse:
        if self._connection.sock is None and not self._is_cancelled:
            self._connection.connect()
        if self._is_cancelled:
            raise TimeoutError
        if self._body is None:
            self._connection.request("GET", self._path)
        else:
            headers = {"Content-Type": "application/octet-stream"}
            self._connection.request("PUT", self._path, self._body, headers)
        return self._connection.getresponse()


def _parse_error(status: int, content: bytes, retry_after: str) -> ServerError:
    delay = int(retry_after) if re.fullmatch("[0-9]{1,9}", retry_after) else 0
    text = content[:_MAX_ERROR_BYTES].decode(errors="replace")
    match = re.fullmatch("([a-z_]+): (.*)", "".join(filter(str.isprintable, text)))
    code, message = match.groups() if match else ("unknown_error", f"HTTP status {status}")
    return ServerError(code, message, min(delay, MAX_RETRY_AFTER_SECONDS))
