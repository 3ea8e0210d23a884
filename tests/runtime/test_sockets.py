import asyncio
import contextlib
import socket

from tallynet.runtime.sockets import TcpState, count_kernel_bytes, read_tcp_state
from tests.runtime.support import run_async


@run_async
async def test_stream_of_a_cancelled_connection_has_no_state():
    streams = []

    class CancellingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            transport.get_extra_info("socket")
            streams.append(transport)
            task.cancel()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = socket.create_connection(listener.getsockname())
        loop = asyncio.get_running_loop()
        task = asyncio.ensure_future(loop.create_connection(CancellingProtocol, sock=client))
        with contextlib.suppress(asyncio.CancelledError):
            await task
        assert (count_kernel_bytes(streams[0]), read_tcp_state(streams[0])) == (0, TcpState())
