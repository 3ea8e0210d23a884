"""Reads the HTTP requests of phones within their limits, and passes them to the peer."""

import asyncio
import contextlib
import email.utils
import itertools
import math
import socket
import time
import urllib.parse
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache, partial
from http import HTTPStatus
from typing import Protocol

import httptools

from tallynet.protocol.roles.gateway.answers import Answer, RefusalError
from tallynet.protocol.roles.gateway.presence import UPLOAD_NOTICE_ROUTE
from tallynet.runtime.fair_share import Usage, select_evictions
from tallynet.runtime.gateway.answer_cache import AnswerCache
from tallynet.runtime.gateway.channel import ConnectionOrder, PhoneRequest
from tallynet.runtime.gateway.connections import TlsConnection
from tallynet.runtime.gateway.tls import TlsAcceptor

BODY_TIMEOUT_SECONDS = 30.0
# When the peer first hears of a vote that is still arriving, and how often from then on.
UPLOAD_NOTICE_DELAY_SECONDS, UPLOAD_NOTICE_INTERVAL_SECONDS = 1.0, 4.0
UPLOAD_NOTICE_BYTES = 4_096  # of its body, which begins with the signed statement
MAX_BUFFERED_BYTES = 128 * 2**20  # of all bodies that one worker is receiving
MAX_ANSWER_BYTES = 128 * 2**20  # of all answers that one worker is sending
EVICTED_FRACTION = 1 / 8  # of an exhausted budget, so that a scan of all connections is rare
PROTECTED_CONNECTION_COUNT = 64  # of one address, as long as they make progress
MAX_RATE_REFUSAL_COUNT = 16  # of a connection; each costs the peer about as much as a request
MAX_HEAD_BYTES = 2**15  # also of a chunk's header and of trailers


class FrontendListener(Protocol):
    def submit_request(self, request: PhoneRequest, send_answer: Callable[[Answer], None]) -> None:
        """Raise `RefusalError`, or call `send_answer` in a later iteration of the event loop."""

    def report_own_answer(self, route: str, status_code: int, seconds: float) -> None:
        """The peer has not seen that request."""

    def report_closure(self, connection_id: int) -> None: ...


class Frontend:
    """Create it in the event loop in which it runs."""

    def __init__(self, listener: FrontendListener, acceptor: TlsAcceptor) -> None:
        self.listener, self.acceptor = listener, acceptor
        self.buffered_bytes = self.answer_bytes = 0
        self.max_body_bytes = 0  # see `BodyLimit`
        self.request_ids = itertools.count()
        self.cache = AnswerCache()
        self.connections: dict[_HttpConnection, None] = {}

    def accept_connection(self, connection: socket.socket, order: ConnectionOrder) -> None:
        _HttpConnection(self, connection, order)

    def close_connections(self) -> None:
        for connection in list(self.connections):
            connection.abort_connection()

    def evict_uploads(self) -> None:
        if self.buffered_bytes > MAX_BUFFERED_BYTES:
            excess = self.buffered_bytes - int((1 - EVICTED_FRACTION) * MAX_BUFFERED_BYTES)
            usages = (item.describe_usage(item.body_bytes) for item in self.connections)
            for connection in select_evictions(usages, excess):
                connection.refuse_upload()

    def evict_answers(self) -> None:
        if self.answer_bytes > MAX_ANSWER_BYTES:
            excess = self.answer_bytes - int((1 - EVICTED_FRACTION) * MAX_ANSWER_BYTES)
            usages = (item.describe_usage(item.answer_bytes) for item in self.connections)
            for connection in select_evictions(usages, excess):
                connection.abort_connection()

    def evict_connections(self, client_id: int) -> None:
        """A connection that makes progress yields only to a client that has far fewer."""
        usages = [item.describe_usage(1) for item in self.connections]
        own_count = sum(usage.client == client_id for usage in usages)
        protected_count = max(PROTECTED_CONNECTION_COUNT, 2 * own_count)
        excess = math.ceil(EVICTED_FRACTION * len(usages))
        for connection in select_evictions(usages, excess, protected_count):
            connection.abort_connection()


@dataclass(slots=True)
class _Request:
    target: bytes = b""
    route: str = ""  # it is set once the headers are complete, as are the next three
    query: bytes = b""
    start_time: float = 0.0
    is_last: bool = True  # of its connection
    header_bytes: int = 0  # of the target, the headers and the trailers
    content_length: int = 0
    expects_continue: bool = False
    authorization: str = ""
    body: bytearray = field(default_factory=bytearray)
    notice_time: float = math.inf  # the earliest for the next notice of a vote
    has_body: bool = False  # it is set when `body` is taken
    is_complete: bool = False
    refusal: Answer | None = None


class _HttpConnection:
    """It answers one request at a time. The parser calls the `on_` methods."""

    def __init__(self, frontend: Frontend, connection: socket.socket, order: ConnectionOrder):
        self._frontend, self._order = frontend, order
        self._parser = httptools.HttpRequestParser(self)
        self._requests: deque[_Request] = deque()  # one record can have several
        self._head_bytes = 0  # since the parser has last passed on a head or a part of a body
        self._is_waiting = False  # for the peer
        self._request_count = 0  # of those that have started
        self._rate_refusal_count = 0
        self.answer_bytes = 0  # its part of `Frontend.answer_bytes`
        self._tls = TlsConnection(
            connection, frontend.acceptor, self._serve_requests, self._handle_closure
        )
        frontend.connections[self] = None

    @property
    def body_bytes(self) -> int:
        """Of the request that is being received."""
        request = self._requests[-1] if self._requests else None
        return len(request.body) if request and not request.is_complete else 0

    def describe_usage(self, size: int) -> Usage["_HttpConnection"]:
        idle_seconds = 0.0 if self._is_waiting else time.monotonic() - self._tls.progress_time
        return Usage(self, self._order.client_id, size, idle_seconds)

    def abort_connection(self) -> None:
        self._tls.abort_connection()

    def refuse_upload(self) -> None:
        self._refuse_request(RefusalError("overloaded", "too many uploads are in progress"))
        self._take_body(self._requests[-1])
        asyncio.get_running_loop().call_soon(self._serve_requests)

    def on_message_begin(self) -> None:
        self._requests.append(_Request())

    def on_url(self, part: bytes) -> None:
        self._requests[-1].target += part
        self._count_header_bytes(len(part))

    def on_header(self, name: bytes, value: bytes) -> None:
        self._count_header_bytes(len(name) + len(value) + len(b": \r\n"))
        if (name := name.lower()) == b"content-length":
            with contextlib.suppress(ValueError):  # `on_body` checks the size too
                self._requests[-1].content_length = int(value)
        elif name == b"authorization":
            self._requests[-1].authorization = value.decode(errors="replace")
        elif name == b"expect":
            self._requests[-1].expects_continue = value.strip().lower() == b"100-continue"

    def on_headers_complete(self) -> None:
        request, parser, url = self._requests[-1], self._parser, None
        self._head_bytes, request.start_time = 0, time.monotonic()
        self._tls.cancel_timeout()
        with contextlib.suppress(httptools.HttpParserInvalidURLError):  # no route has that path
            url = httptools.parse_url(request.target)
        path = urllib.parse.unquote(url.path or b"/") if url else ""
        request.route = f"{parser.get_method().decode()} {path}"
        if request.route == "PUT /v1/vote":
            request.notice_time = request.start_time + UPLOAD_NOTICE_DELAY_SECONDS
        request.query = (url and url.query) or b""
        request.is_last = not parser.should_keep_alive() or parser.get_http_version() != "1.1"
        if delay := self._order.retry_after_seconds:
            self._refuse_request(RefusalError("overloaded", "this server admits no visit", delay))
        elif parser.should_upgrade():  # the parser would skip the body
            self._refuse_request(RefusalError("invalid_request", "expected no protocol upgrade"))
        else:
            self._check_size(request.content_length)

    def on_body(self, part: bytes) -> None:
        self._head_bytes = 0
        if (request := self._requests[-1]).refusal is None:
            request.body += part
            self._frontend.buffered_bytes += len(part)
            self._check_size(len(request.body))

    def on_message_complete(self) -> None:
        self._head_bytes, self._requests[-1].is_complete = 0, True

    def _count_header_bytes(self, byte_count: int) -> None:
        self._requests[-1].header_bytes += byte_count
        self._check_head_size(self._requests[-1].header_bytes)

    def _check_head_size(self, size: int) -> None:
        if size > MAX_HEAD_BYTES:
            message = f"the headers exceed {MAX_HEAD_BYTES} bytes"
            self._refuse_request(RefusalError("too_large", message))

    def _check_size(self, size: int) -> None:
        if size > (max_size := max(self._order.max_body_bytes, self._frontend.max_body_bytes)):
            self._refuse_request(RefusalError("too_large", f"the body exceeds {max_size} bytes"))

    def _refuse_request(self, error: RefusalError) -> None:
        """Refuse the request that is being received, and every later one of this connection."""
        if not self._requests or self._requests[-1].is_complete:
            self.on_message_begin()
        request = self._requests[-1]
        request.refusal, request.is_last = request.refusal or error.answer, True
        request.start_time = request.start_time or time.monotonic()

    def _serve_requests(self) -> None:
        if not self._tls.is_blocked:
            self._set_answer_bytes(0)
        try:
            while self._tls.is_writable and not self._is_waiting and self._run_next_step():
                pass
        except Exception as error:  # the caller may be serving other connections too
            self._tls.abort_connection()
            context = {"message": "a connection has failed", "exception": error}
            asyncio.get_running_loop().call_exception_handler(context)

    def _run_next_step(self) -> bool:
        """Return False if it needs more input."""
        request = self._requests[0] if self._requests else None
        if request and (request.is_complete or request.refusal):
            self._start_request(self._requests.popleft())
        elif request and request.route and request.expects_continue:
            request.expects_continue = False
            self._tls.write_data(b"HTTP/1.1 100 Continue\r\n\r\n")
        elif data := self._tls.read_data():
            self._parse_data(data)
        else:
            if request and request.route:
                self._tls.start_timeout(BODY_TIMEOUT_SECONDS, self._handle_body_timeout)
                self._report_upload(request)
            else:
                self._tls.start_idle_timeout()
            return False
        return True

    def _parse_data(self, data: bytes) -> None:
        self._head_bytes += len(data)
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserCallbackError:
            raise
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._refuse_request(RefusalError("invalid_request", f"the HTTP is invalid: {error}"))
        self._check_head_size(self._head_bytes)  # the parser buffers an incomplete header
        if self.body_bytes:
            self._frontend.evict_uploads()

    def _report_upload(self, request: _Request) -> None:
        """Call it when bytes have arrived, so that a round waits only for an advancing upload."""
        if (now := time.monotonic()) < request.notice_time or not request.body:
            return
        request.notice_time = now + UPLOAD_NOTICE_INTERVAL_SECONDS
        request_id, prefix = next(self._frontend.request_ids), request.body[:UPLOAD_NOTICE_BYTES]
        fields = (request_id, self._order.connection_id, now, UPLOAD_NOTICE_ROUTE)
        with contextlib.suppress(RefusalError):  # the peer is overloaded
            notice = PhoneRequest(*fields, {}, bytes(prefix), is_first=False)
            self._frontend.listener.submit_request(notice, lambda _: None)

    def _handle_body_timeout(self) -> None:
        message = f"the body is incomplete after {BODY_TIMEOUT_SECONDS:g} s"
        self._refuse_request(RefusalError("timeout", message))
        self._serve_requests()

    def _start_request(self, request: _Request) -> None:
        self._tls.cancel_timeout()
        self._request_count += 1
        body = self._take_body(request)
        answer = (
            request.refusal or self._find_answer(request) or self._submit_request(request, body)
        )
        if answer is not None:
            seconds = time.monotonic() - request.start_time
            self._frontend.listener.report_own_answer(request.route, answer.status_code, seconds)
            self._send_answer(request, answer)

    def _take_body(self, request: _Request) -> bytes:
        body, request.body = bytes(request.body), bytearray()
        self._frontend.buffered_bytes -= len(body)
        request.has_body = bool(body)
        return body

    def _find_answer(self, request: _Request) -> Answer | None:
        if self._request_count > 1 or request.has_body or request.authorization:
            return None
        age_seconds = time.monotonic() - self._order.accept_time
        key = (request.route, request.query)
        return self._frontend.cache.find_answer(key, self._order.state_version, age_seconds)

    def _submit_request(self, request: _Request, body: bytes) -> Answer | None:
        """Return the refusal, if the peer does not get it."""
        query = dict(urllib.parse.parse_qsl(request.query.decode(errors="replace"), True))
        message = PhoneRequest(
            next(self._frontend.request_ids),
            self._order.connection_id,
            request.start_time,
            request.route,
            query | {"authorization": request.authorization},
            body,
            is_first=self._request_count == 1,
        )
        try:
            self._frontend.listener.submit_request(message, partial(self._handle_answer, request))
        except RefusalError as error:
            return error.answer
        self._is_waiting = True
        return None

    def _handle_answer(self, request: _Request, answer: Answer) -> None:
        self._is_waiting = False
        if not (request.has_body or request.authorization):
            self._frontend.cache.add_answer((request.route, request.query), answer)
        if self._tls.is_writable:  # otherwise it is closed
            self._send_answer(request, answer)
            self._serve_requests()

    def _send_answer(self, request: _Request, answer: Answer) -> None:
        self._rate_refusal_count += answer.status_code == HTTPStatus.TOO_MANY_REQUESTS
        is_reusable = self._tls.is_reusable and self._rate_refusal_count < MAX_RATE_REFUSAL_COUNT
        is_last, delay = request.is_last or not is_reusable, answer.retry_after_seconds
        head = _format_head(answer.status_code, int(time.time()))
        head += b"" if delay is None else b"Retry-After: %d\r\n" % delay
        head += b"Connection: close\r\n" if is_last else b""
        head += b"Content-Length: %d\r\n\r\n" % len(answer.body)
        body = b"" if request.route.startswith("HEAD ") else answer.body
        self._tls.write_data(head + body, is_last)
        # One answer, such as a whole tally, may be larger than the budget.
        self._set_answer_bytes(min(len(body), MAX_ANSWER_BYTES // 4) * self._tls.is_blocked)
        self._frontend.evict_answers()

    def _set_answer_bytes(self, byte_count: int) -> None:
        self._frontend.answer_bytes += byte_count - self.answer_bytes
        self.answer_bytes = byte_count

    def _handle_closure(self) -> None:
        del self._parser  # it refers to this connection
        while self._requests:
            self._take_body(self._requests.pop())
        self._set_answer_bytes(0)
        del self._frontend.connections[self]
        self._frontend.listener.report_closure(self._order.connection_id)


@lru_cache(maxsize=16)
def _format_head(status_code: int, unix_time: int) -> bytes:
    content_type = "application/octet-stream" if status_code < 400 else "text/plain; charset=utf-8"
    return (
        f"HTTP/1.1 {status_code} {HTTPStatus(status_code).phrase}\r\n"
        f"Date: {email.utils.formatdate(unix_time, usegmt=True)}\r\n"
        f"Server: tallynet\r\nCache-Control: no-store\r\nContent-Type: {content_type}\r\n"
    ).encode()
