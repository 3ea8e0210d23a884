"""Reads the HTTP requests of phones within their limits, and passes them to the peer."""

import asyncio
import ssl
import time
from collections.abc import Awaitable, Callable, Mapping

from aiohttp import web
from aiohttp.http import HttpProcessingError

from tallynet.protocol.roles.gateway.answers import Answer, RefusalError
from tallynet.runtime.gateway.connections import HttpsServer

BODY_TIMEOUT_SECONDS = 30.0
MAX_BUFFERED_BYTES = 128 * 2**20  # of all bodies that one worker is receiving

# It takes the connection's id, the time of the headers, the route, the query and the body.
SubmitRequest = Callable[[int, float, str, Mapping[str, str], bytes], Awaitable[Answer]]


class Frontend:
    """Create it in the event loop in which it runs."""

    def __init__(
        self,
        submit_request: SubmitRequest,
        report_refusal: Callable[[str, int, float], None],
        tls_context: ssl.SSLContext,
    ) -> None:
        """`report_refusal` takes the route, status and duration of an answer without the peer."""
        self.server = HttpsServer(self._handle_request, tls_context)
        self._submit_request = submit_request
        self._report_refusal = report_refusal
        self._buffered_bytes = 0

    async def _handle_request(self, request: web.BaseRequest) -> web.Response:
        route, start_time = f"{request.method} {request.path}", time.monotonic()
        if (state := self.server.find_state(request)) is None:
            raise web.HTTPRequestTimeout
        connection_id, max_body_bytes, retry_after_seconds = state.order
        try:
            if retry_after_seconds:
                raise RefusalError("overloaded", "this server admits no visit", retry_after_seconds)
            # No variable keeps the body while the request waits.
            answer = await self._submit_request(
                connection_id,
                start_time,
                route,
                dict(request.query),
                await self._read_body(request, max_body_bytes),
            )
        except RefusalError as error:
            answer = error.answer
            self._report_refusal(route, answer.status_code, time.monotonic() - start_time)
        response = web.Response(status=answer.status_code, body=answer.body)
        response.headers.update({"Cache-Control": "no-store", "Server": "tallynet"})
        response.content_type = "application/octet-stream"
        if answer.status_code >= 400:
            response.content_type, response.charset = "text/plain", "utf-8"
        if answer.retry_after_seconds is not None:
            response.headers["Retry-After"] = str(answer.retry_after_seconds)
        if not state.is_reusable:
            response.force_close()
        return response

    async def _read_body(self, request: web.BaseRequest, max_size: int) -> bytes:
        self._check_size(request.content_length or 0, max_size)
        body = bytearray()
        try:
            async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
                if request.headers.get("Expect", "").lower() == "100-continue":
                    await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
                async for chunk in request.content.iter_any():
                    body += chunk
                    self._buffered_bytes += len(chunk)
                    self._check_size(len(body), max_size)
        except TimeoutError:
            message = f"the body is incomplete after {BODY_TIMEOUT_SECONDS:g} s"
            raise RefusalError("timeout", message) from None
        except (web.RequestPayloadError, HttpProcessingError) as error:
            raise RefusalError("invalid_request", "the body's framing is invalid") from error
        finally:
            self._buffered_bytes -= len(body)
        return bytes(body)

    def _check_size(self, size: int, max_size: int) -> None:
        if size > max_size:
            raise RefusalError("too_large", f"the body exceeds {max_size} bytes")
        if size and self._buffered_bytes > MAX_BUFFERED_BYTES:
            raise RefusalError("overloaded", "too many uploads are in progress")
