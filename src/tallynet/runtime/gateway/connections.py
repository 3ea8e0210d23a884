"""Terminates TLS on the connections of phones, and limits their lifetime."""

import asyncio
import contextlib
import logging
import socket
import ssl
import time
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from aiohttp import web

from tallynet.runtime.gateway.channel import ConnectionOrder

HANDSHAKE_TIMEOUT_SECONDS = 15.0
IDLE_TIMEOUT_SECONDS = 15.0  # until the headers of the next request are complete
# Half of it is left for the last request. A client that reads no answer is dropped at its end.
LIFETIME_SECONDS = 120.0
# Malformed requests are common on the internet, and aiohttp logs each with a traceback.
_DISABLED_LOGGER = logging.Logger("aiohttp.server", logging.CRITICAL)


class ConnectionState(NamedTuple):
    order: ConnectionOrder
    start_time: float
    is_closed: asyncio.Event

    @property
    def is_reusable(self) -> bool:
        """Whether the connection is admitted, and has the time for another request."""
        if self.order.retry_after_seconds:
            return False
        return time.monotonic() < self.start_time + LIFETIME_SECONDS / 2


class HttpsServer(web.Server):
    def __init__(
        self,
        handle_request: Callable[[web.BaseRequest], Awaitable[web.StreamResponse]],
        tls_context: ssl.SSLContext,
    ) -> None:
        super().__init__(
            handle_request,
            keepalive_timeout=IDLE_TIMEOUT_SECONDS,
            logger=_DISABLED_LOGGER,
            access_log=None,
            auto_decompress=False,
        )
        self._tls_context = tls_context
        self._tasks: set[asyncio.Task[None]] = set()  # one for each connection
        self._states: dict[Any, ConnectionState] = {}  # by handler

    def accept_connection(
        self, connection: socket.socket, order: ConnectionOrder
    ) -> asyncio.Task[None]:
        """Return a task that ends with the connection."""
        state = ConnectionState(order, time.monotonic(), asyncio.Event())
        self._tasks.add(task := asyncio.create_task(self._serve_connection(connection, state)))
        task.add_done_callback(self._tasks.discard)
        return task

    async def close_connections(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def find_state(self, request: web.BaseRequest) -> ConnectionState | None:
        """Return None if the connection of `request` is closed."""
        return self._states.get(request.protocol)

    def connection_lost(self, handler: Any, exc: BaseException | None = None) -> None:
        super().connection_lost(handler, exc)
        if handler in self._states:
            self._states[handler].is_closed.set()

    async def _serve_connection(self, connection: socket.socket, state: ConnectionState) -> None:
        self._states[handler := self()] = state
        try:
            with contextlib.suppress(OSError):  # it includes TLS errors and timeouts
                transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                    lambda: handler,
                    connection,
                    ssl=self._tls_context,
                    ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
                )
                try:
                    async with asyncio.timeout(LIFETIME_SECONDS):
                        await state.is_closed.wait()
                finally:
                    transport.abort()
        finally:
            del self._states[handler]
