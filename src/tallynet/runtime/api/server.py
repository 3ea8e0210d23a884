"""The HTTP server on 127.0.0.1, for the peer's API and for the dashboard."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from tallynet.errors import OperatorError
from tallynet.runtime.api.connection import Connection, ConnectionGroup, Handler
from tallynet.runtime.api.proof import API_HOST as API_HOST
from tallynet.runtime.event_loop import start_server

_LISTEN_BACKLOG = 1_024


@contextlib.asynccontextmanager
async def serve_http(handle_request: Handler, port: int, name: str) -> AsyncIterator[int]:
    """Yield the port, which the operating system selects if `port` is 0."""
    group = ConnectionGroup()
    try:
        server = await start_server(
            lambda: Connection(handle_request, group), API_HOST, port, _LISTEN_BACKLOG
        )
    except OSError as error:
        raise OperatorError(f"{name} cannot listen on {API_HOST}:{port}: {error}") from error
    try:
        yield server.sockets[0].getsockname()[1]
    finally:
        server.close()
        tasks = [connection.task for connection in group.connections]
        for connection in list(group.connections):
            connection.abort_transport()  # cancels its task
        await asyncio.gather(*tasks, return_exceptions=True)
