"""Accepts the connections of phones, and limits their number, rate and lifetime.

The limits apply before the TLS handshake, and leave the peer's own connections their descriptors.
"""

import asyncio
import contextlib
import ipaddress
import logging
import socket
import ssl
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from aiohttp import web

from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.protocol.roles.gateway.rate_limiter import RateLimiter
from tallynet.runtime.hosts import parse_address

MAX_CONNECTION_COUNT = 4_096
HANDSHAKE_TIMEOUT_SECONDS = 15.0
IDLE_TIMEOUT_SECONDS = 15.0  # until the headers of the next request are complete
# Half of it is left for the last request. A client that reads no answer is dropped at its end.
LIFETIME_SECONDS = 120.0
ACCEPT_RETRY_SECONDS = 0.1
# Malformed requests are common on the internet, and aiohttp logs each with a traceback.
_DISABLED_LOGGER = logging.Logger("aiohttp.server", logging.CRITICAL)


def get_address_group(host: str) -> str:
    """Return what one client controls: an IPv4 address, or an IPv6 network of 64 bits."""
    address = parse_address(host)
    if isinstance(address, ipaddress.IPv6Address):
        return str(ipaddress.IPv6Network((address.packed, 64), strict=False))
    return str(address)


class HttpsServer(web.Server):
    def __init__(
        self,
        handle_request: Callable[[web.BaseRequest], Awaitable[web.StreamResponse]],
        tls_context: ssl.SSLContext,
        request_rate: int,
    ) -> None:
        """An address may connect at twice its `request_rate`, so that it first gets 429."""
        super().__init__(
            handle_request,
            keepalive_timeout=IDLE_TIMEOUT_SECONDS,
            logger=_DISABLED_LOGGER,
            access_log=None,
            auto_decompress=False,
        )
        self._tls_context = tls_context
        self._limiter = RateLimiter("connections", 2 * request_rate, 20 * request_rate)
        self._max_address_count = 10 * request_rate
        self._address_counts: Counter[str] = Counter()
        self._tasks: set[asyncio.Task[None]] = set()  # one for each connection
        self._states: dict[Any, tuple[float, asyncio.Event]] = {}  # by handler: start, and closure

    async def accept_connections(self, listeners: Sequence[socket.socket]) -> None:
        """Run until cancelled, and then close every connection."""
        try:
            await asyncio.gather(
                asyncio.Event().wait(), *map(self._accept_from_listener, listeners)
            )
        finally:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)

    def accept_connection(self, connection: socket.socket) -> None:
        group = None
        with contextlib.suppress(OSError):  # it has been reset
            group = get_address_group(connection.getpeername()[0])
        if group is None or not self._reserve_connection(group):
            connection.close()
            return
        self._tasks.add(task := asyncio.create_task(self._serve_connection(connection, group)))
        task.add_done_callback(self._tasks.discard)

    def is_reusable(self, request: web.BaseRequest) -> bool:
        """Return whether the connection of `request` has the time for another one."""
        state = self._states.get(request.protocol)
        return state is not None and time.monotonic() < state[0] + LIFETIME_SECONDS / 2

    def connection_lost(self, handler: Any, exc: BaseException | None = None) -> None:
        super().connection_lost(handler, exc)
        if handler in self._states:
            self._states[handler][1].set()

    async def _accept_from_listener(self, listener: socket.socket) -> None:
        while True:
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError:  # such as a reset, or too many open files
                await asyncio.sleep(ACCEPT_RETRY_SECONDS)
            else:
                self.accept_connection(connection)

    def _reserve_connection(self, group: str) -> bool:
        is_full = len(self._tasks) >= MAX_CONNECTION_COUNT
        if is_full or self._address_counts[group] >= self._max_address_count:
            return False
        try:
            self._limiter.take_token(group, time.monotonic())
        except RefusalError:
            return False
        self._address_counts[group] += 1
        return True

    async def _serve_connection(self, connection: socket.socket, group: str) -> None:
        handler, closed = self(), asyncio.Event()
        self._states[handler] = (time.monotonic(), closed)
        try:
            with contextlib.suppress(OSError):  # it includes TLS errors and timeouts
                transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                    lambda: handler,
                    connection,
                    ssl=self._tls_context,
                    ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
                )
                with contextlib.ExitStack() as resources:
                    resources.callback(transport.abort)
                    await asyncio.wait_for(closed.wait(), LIFETIME_SECONDS)
        finally:
            del self._states[handler]
            self._address_counts[group] -= 1
            if not self._address_counts[group]:
                del self._address_counts[group]
