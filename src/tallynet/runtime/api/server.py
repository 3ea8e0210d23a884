"""The HTTP server on 127.0.0.1: uvicorn, embedded in the peer's event loop."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from functools import partial
from typing import cast

from uvicorn import Config
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol
from uvicorn.server import ServerState

from tallynet.errors import OperatorError
from tallynet.runtime.api.exchange import Receive, Request, Response, Scope, Send, send_response
from tallynet.runtime.api.router import Router
from tallynet.runtime.api.routes import Routes
from tallynet.runtime.driver import Driver

API_HOST = "127.0.0.1"
MAX_HEADER_BYTES = 65_536
_KEEP_ALIVE_SECONDS = 3_600
_LISTEN_BACKLOG = 1_024
# ASGI requires a response even if the connection is closed. No client receives this one.
_DISCARDED_RESPONSE = Response(b"", "text/plain", 503)


@contextlib.asynccontextmanager
async def serve_api(driver: Driver) -> AsyncIterator[None]:
    """`uvicorn.Server` is not used: it takes over the signals, and wakes ten times a second."""
    router = Router(Routes(driver).list_routes(), driver.directory.config.api_token)
    config = Config(
        partial(_serve_request, driver, router),
        interface="asgi3",
        http=_Connection,
        ws="none",
        lifespan="off",
        proxy_headers=False,
        timeout_keep_alive=_KEEP_ALIVE_SECONDS,
        log_config=None,
        log_level="error",
        access_log=False,
    )
    config.load()
    state, port = ServerState(), driver.directory.config.api_port
    try:
        server = await asyncio.get_running_loop().create_server(
            lambda: _Connection(config, state), API_HOST, port, backlog=_LISTEN_BACKLOG
        )
    except OSError as error:
        raise OperatorError(f"the HTTP API cannot listen on {API_HOST}:{port}: {error}") from error
    try:
        yield
    finally:
        server.close()
        for connection in list(state.connections):
            connection.transport.abort()  # cancels its request
        await asyncio.gather(*state.tasks, return_exceptions=True)


class _Connection(HttpToolsProtocol):
    """Adds a limit for the size of the headers, and cancels a request whose client has left."""

    def __init__(self, config: Config, server_state: ServerState) -> None:
        super().__init__(config, server_state, {"connection": self})  # becomes scope["state"]
        self.request_task: asyncio.Task[None] | None = None
        self._header_bytes = 0  # received since the last byte of a body or of a request

    def data_received(self, data: bytes | memoryview) -> None:
        self._header_bytes += len(data)
        super().data_received(data)
        if self._header_bytes > MAX_HEADER_BYTES and not self.transport.is_closing():
            self.send_400_response(f"the headers exceed {MAX_HEADER_BYTES} bytes")

    def on_body(self, body: bytes) -> None:
        self._header_bytes = 0
        super().on_body(body)

    def on_message_complete(self) -> None:
        self._header_bytes = 0
        super().on_message_complete()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        if self.request_task is not None:
            self.request_task.cancel()


async def _serve_request(
    driver: Driver, router: Router, scope: Scope, receive: Receive, send: Send
) -> None:
    connection = cast(_Connection, scope["state"]["connection"])
    response = _DISCARDED_RESPONSE
    connection.request_task = asyncio.current_task()
    try:
        if not (connection.transport.is_closing() or driver.stopped.done()):
            response = await router.handle_request(Request(scope, receive))
    except asyncio.CancelledError:
        connection.transport.abort()  # uvicorn would answer the exception with a 500
    except Exception as error:
        driver.stop(error)
    connection.request_task = None
    if driver.stopped.done():
        # The `Peer` has failed or is stopping, so no answer can be trusted, and every status
        # promises something. The client sees a closed connection, as after a crash.
        connection.transport.abort()
    await send_response(send, response)
