"""The `Platform` of one visit: a TLS connection in an event loop, and no disk."""

import asyncio
import ssl
import time
import urllib.parse
from collections import Counter
from http import HTTPStatus
from random import Random

from tallynet.phone.platform import HttpRequest, ServerError
from tallynet.phone.state import PhoneState
from tallynet.phone.transport import parse_error


class VisitInterruptedError(Exception):
    """The operating system has ended the application."""


class UnjitteredRandom(Random):
    def uniform(self, a: float, b: float) -> float:
        return b


class VisitPlatform:
    """Each connection has a full handshake, as the visit of a new process does."""

    def __init__(
        self,
        tls_context: ssl.SSLContext,
        random: Random,
        counts: Counter[str],
        is_interrupted: bool,
    ) -> None:
        """`is_interrupted`: the visit ends in its first PUT, in the body or before the answer."""
        self.random = random
        self._tls_context, self._counts, self._is_interrupted = tls_context, counts, is_interrupted
        self._url = ""
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    def read_time(self) -> float:
        return time.monotonic()

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def leave_server(self, url: str) -> None:
        if url == self._url:
            self.close()

    async def register_signing_key(self) -> None:
        """A ticket has the key."""

    async def fetch_server_list(self, timeout_seconds: float) -> None:
        """Only the gateways are reachable."""

    def write_state(self, state: PhoneState) -> None:
        """The state stays in memory."""

    def close(self) -> None:
        if self._streams is not None:
            self._streams[1].transport.abort()
            self._streams = None

    async def send_request(self, request: HttpRequest) -> tuple[int, bytes]:
        try:
            async with asyncio.timeout(request.timeout_seconds):
                if self._streams is None or request.url != self._url or self._streams[0].at_eof():
                    await self._open_connection(request)
                async with asyncio.timeout(request.socket_timeout_seconds):
                    status, headers, content = await self._exchange_messages(request)
        except (OSError, asyncio.IncompleteReadError) as error:
            self.close()
            self._counts[f"error.{type(error).__name__}"] += 1
            raise ServerError("no_answer", repr(error)) from error
        if headers.get("connection") == "close":
            self.close()
        if status not in (HTTPStatus.OK, HTTPStatus.ACCEPTED):
            error = parse_error(status, content, headers.get("retry-after", ""))
            self._counts[f"error.{error.code}"] += 1
            raise error
        return status, content

    async def _open_connection(self, request: HttpRequest) -> None:
        self.close()
        self._url, address = request.url, urllib.parse.urlsplit(request.url)
        async with asyncio.timeout(request.connect_timeout_seconds):
            self._streams = await asyncio.open_connection(address.hostname, address.port)
        async with asyncio.timeout(request.socket_timeout_seconds):
            await self._streams[1].start_tls(self._tls_context, server_hostname=address.hostname)
        self._counts["connections"] += 1

    async def _exchange_messages(self, request: HttpRequest) -> tuple[int, dict[str, str], bytes]:
        (reader, writer), body = self._streams, request.body or b""
        target = f"/v1/{request.route}?{urllib.parse.urlencode(request.query)}"
        authorization = request.authorization and f"Authorization: {request.authorization}\r\n"
        head = (
            f"{'PUT' if body else 'GET'} {target} HTTP/1.1\r\n"
            f"Host: {request.url.removeprefix('https://')}\r\n"
            f"{authorization}"
            f"Content-Type: application/octet-stream\r\nContent-Length: {len(body)}\r\n\r\n"
        ).encode()
        self._counts[f"request.{request.route}"] += 1
        if body and self._is_interrupted:
            writer.write(head + body[: self.random.choice((len(body) // 2, len(body)))])
            await asyncio.sleep(self.random.random() / 10)
            raise VisitInterruptedError
        writer.write(head + body)
        status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().splitlines()
        headers = dict(line.split(": ", 1) for line in lines if line)
        content = await reader.readexactly(int(headers["content-length"]))
        self._counts.update(sent_body_bytes=len(body), received_body_bytes=len(content))
        return int(status_line.split()[1]), headers, content
