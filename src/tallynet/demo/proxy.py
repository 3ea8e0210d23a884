"""TCP proxies in front of the peers, which partition the network without root privileges.

A peer uses its host as its source address, so a proxy can tell the two sides apart. During a cut,
bytes and connection closes between different hosts are held, as TCP holds them while a link drops
every packet. The peers get no signal, and receive the delayed data after the heal.
"""

import asyncio
import contextlib
import functools
import threading
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from tallynet.errors import OperatorError
from tallynet.runtime.descriptors import raise_descriptor_limit, require_descriptors

CHUNK_BYTES = 65_536
BASE_DESCRIPTOR_COUNT = 256


class Route(NamedTuple):
    host: str
    port: int  # of the proxy
    target_port: int


class Proxies:
    """All methods may be called from any thread other than that of `loop`."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._is_connected = asyncio.Event()
        self._is_connected.set()
        self._servers: list[asyncio.Server] = []
        # Once a client's connection is lost, nothing else refers to the task of its handler.
        self._tasks: set[asyncio.Task[None]] = set()

    def add_route(self, route: Route) -> None:
        handle_connection = functools.partial(self._handle_connection, route)
        start = asyncio.start_server(handle_connection, route.host, route.port)
        try:
            self._servers.append(asyncio.run_coroutine_threadsafe(start, self._loop).result())
        except OSError as error:
            raise OperatorError(f"cannot listen on {route.host}:{route.port}: {error}") from error

    def cut_network(self) -> None:
        self._loop.call_soon_threadsafe(self._is_connected.clear)

    def heal_network(self) -> None:
        self._loop.call_soon_threadsafe(self._is_connected.set)

    def close(self) -> None:
        for server in self._servers:
            self._loop.call_soon_threadsafe(server.close)

    async def _handle_connection(
        self, route: Route, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        task = asyncio.current_task()
        assert task is not None
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)
        is_crossing = writer.get_extra_info("peername")[0] != route.host
        # The stream callback of Python 3.11 logs an error for a cancelled handler.
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            await self._wait_for_link(is_crossing)
            target_reader, target_writer = await asyncio.open_connection(
                route.host, route.target_port
            )
            with contextlib.closing(target_writer):
                await asyncio.gather(
                    self._forward_stream(reader, target_writer, is_crossing),
                    self._forward_stream(target_reader, writer, is_crossing),
                )

    async def _forward_stream(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_crossing: bool
    ) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(CHUNK_BYTES):
                await self._wait_for_link(is_crossing)
                writer.write(data)
                await writer.drain()
        await self._wait_for_link(is_crossing)
        writer.write_eof()

    async def _wait_for_link(self, is_crossing: bool) -> None:
        if is_crossing:
            await self._is_connected.wait()


@contextlib.contextmanager
def run_proxies(routes: Sequence[Route]) -> Iterator[Proxies]:
    # Both peers of a pair may dial at once, and each connection takes two descriptors.
    descriptor_count = BASE_DESCRIPTOR_COUNT + 2 * len(routes) ** 2
    require_descriptors(
        descriptor_count, f"a partition with --peers {len(routes)}" if routes else "the demo"
    )
    raise_descriptor_limit(descriptor_count)
    with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
        loop = runner.get_loop()
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            with contextlib.closing(Proxies(loop)) as proxies:
                for route in routes:
                    proxies.add_route(route)
                yield proxies
        finally:
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
