"""The HTTP server, for the peer's API, its monitoring routes and the dashboard."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from tallynet.errors import OperatorError
from tallynet.runtime.api.connection import Connection, ConnectionGroup, Handler
from tallynet.runtime.api.proof import API_HOST as API_HOST
from tallynet.runtime.event_loop import start_server
from tallynet.runtime.files import PRIVATE_FILE_MODE
from tallynet.runtime.hosts import list_listen_addresses
from tallynet.runtime.listen_options import SocketAddress

_LISTEN_BACKLOG = 1_024
# Of a server that other hosts reach. They must not use up the peer's file descriptors.
MAX_REMOTE_CONNECTION_COUNT = 64


@contextlib.asynccontextmanager
async def serve_http(
    handle_request: Handler, port: int, name: str, socket_path: Path | None = None
) -> AsyncIterator[int]:
    """Listen on 127.0.0.1. Yield the port, which the operating system selects if `port` is 0."""
    group = ConnectionGroup()

    def create_connection() -> Connection:
        return Connection(handle_request, group)

    async with _close_servers(group) as servers:
        with _explain_failure(name, SocketAddress(API_HOST, port)):
            servers.append(await start_server(create_connection, API_HOST, port, _LISTEN_BACKLOG))
        if socket_path is not None:
            with _explain_failure(name, socket_path):
                loop = asyncio.get_running_loop()
                servers.append(await loop.create_unix_server(create_connection, socket_path))
                socket_path.chmod(PRIVATE_FILE_MODE)  # noqa: ASYNC240 (once, at the start)
        yield servers[0].sockets[0].getsockname()[1]


@contextlib.asynccontextmanager
async def serve_remote_http(
    handle_request: Handler, address: SocketAddress, name: str
) -> AsyncIterator[None]:
    group = ConnectionGroup(MAX_REMOTE_CONNECTION_COUNT)

    def create_connection() -> Connection:
        return Connection(handle_request, group)

    async with _close_servers(group) as servers:
        with _explain_failure(name, address):
            for host in list_listen_addresses(address.host):
                servers.append(
                    await start_server(create_connection, host, address.port, _LISTEN_BACKLOG)
                )
        yield


@contextlib.contextmanager
def _explain_failure(name: str, address: SocketAddress | Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise OperatorError(f"{name} cannot listen on {address}: {error}") from error


@contextlib.asynccontextmanager
async def _close_servers(group: ConnectionGroup) -> AsyncIterator[list[asyncio.Server]]:
    """Yield a list. At the end, close the servers in it and the connections of `group`."""
    servers: list[asyncio.Server] = []
    try:
        yield servers
    finally:
        for server in servers:
            server.close()
        tasks = [connection.task for connection in group.connections]
        for connection in list(group.connections):
            connection.abort_transport()  # cancels its task
        await asyncio.gather(*tasks, return_exceptions=True)
