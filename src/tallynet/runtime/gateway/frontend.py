"""Reads the HTTP requests of phones within their limits, and passes them to the peer."""

import asyncio
import socket
import ssl
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence

from aiohttp import web
from aiohttp.http import HttpProcessingError
from prometheus_client import Histogram

from tallynet.protocol.roles.gateway.answers import Answer, RefusalError
from tallynet.protocol.roles.gateway.rate_limiter import RateLimiter
from tallynet.protocol.roles.gateway.routes import ROUTES
from tallynet.runtime.gateway.connections import HttpsServer, get_address_group

BODY_TIMEOUT_SECONDS = 30.0
MAX_BUFFERED_BYTES = 256 * 2**20  # of all bodies that are being received
ADDRESS_BURST_SECONDS = 10

SubmitRequest = Callable[[str, Mapping[str, str], bytes], Awaitable[Answer]]


def create_duration_histogram() -> Histogram:
    return Histogram(
        "tallynet_gateway_request_seconds",
        "Requests of phones, from their headers to their answers.",
        ("route", "status"),
        registry=None,
        buckets=(0.01, 0.1, 0.5, 1, 2, 3, 5, 10, 30),
    )


class Frontend:
    """Create it in the event loop in which it runs."""

    def __init__(
        self,
        submit_request: SubmitRequest,
        tls_context: ssl.SSLContext,
        request_rate: int,
        max_body_bytes: int,
        durations: Histogram,
    ) -> None:
        """`request_rate` is per second and address."""
        self._submit_request = submit_request
        self._max_body_bytes = max_body_bytes
        self._server = HttpsServer(self._handle_request, tls_context, request_rate)
        self._limiter = RateLimiter(
            "requests of an address", request_rate, ADDRESS_BURST_SECONDS * request_rate
        )
        self._buffered_bytes = 0
        self._durations = durations

    async def serve_until_cancelled(self, listeners: Sequence[socket.socket]) -> None:
        await self._server.accept_connections(listeners)

    def accept_connection(self, connection: socket.socket) -> None:
        self._server.accept_connection(connection)

    async def _handle_request(self, request: web.BaseRequest) -> web.Response:
        route, start_time = f"{request.method} {request.path}", time.monotonic()
        try:
            self._limiter.take_token(get_address_group(request.remote or ""), start_time)
            body = await self._read_body(request)
            answer = await self._submit_request(route, dict(request.query), body)
        except RefusalError as error:
            answer = error.answer
        durations = self._durations.labels(
            route if route in ROUTES else "other", answer.status_code
        )
        durations.observe(time.monotonic() - start_time)
        response = web.Response(status=answer.status_code, body=answer.body)
        response.headers.update({"Cache-Control": "no-store", "Server": "tallynet"})
        response.content_type = "application/octet-stream"
        if answer.status_code >= 400:
            response.content_type, response.charset = "text/plain", "utf-8"
        if answer.retry_after_seconds is not None:
            response.headers["Retry-After"] = str(answer.retry_after_seconds)
        if not self._server.is_reusable(request):
            response.force_close()
        return response

    async def _read_body(self, request: web.BaseRequest) -> bytes:
        self._check_size(request.content_length or 0)
        body = bytearray()
        try:
            async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
                if request.headers.get("Expect", "").lower() == "100-continue":
                    await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
                async for chunk in request.content.iter_any():
                    body += chunk
                    self._buffered_bytes += len(chunk)
                    self._check_size(len(body))
        except TimeoutError:
            message = f"the body is incomplete after {BODY_TIMEOUT_SECONDS:g} s"
            raise RefusalError("timeout", message) from None
        except (web.RequestPayloadError, HttpProcessingError) as error:
            raise RefusalError("invalid_request", "the body's framing is invalid") from error
        finally:
            self._buffered_bytes -= len(body)
        return bytes(body)

    def _check_size(self, size: int) -> None:
        if size > self._max_body_bytes:
            raise RefusalError("too_large", f"the body exceeds {self._max_body_bytes} bytes")
        if size and self._buffered_bytes > MAX_BUFFERED_BYTES:
            raise RefusalError("overloaded", "too many uploads are in progress")
