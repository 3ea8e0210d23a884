"""uvloop without libuv's thread pool.

uvloop passes even IP addresses to that pool to resolve them. At its exit, a forked child of a
process with that pool joins threads that it does not have, and crashes.
"""

import asyncio
import socket
from collections.abc import Callable
from typing import Any

import uvloop

from tallynet.runtime.hosts import get_family


class EventLoop(uvloop.Loop):
    async def getaddrinfo(self, *args: Any, **kwargs: Any) -> Any:
        """`sock_connect` names no socket type. With one, uvloop parses an IP address itself."""
        return await super().getaddrinfo(*args, **{"type": socket.SOCK_STREAM, **kwargs})


async def start_server(
    create_protocol: Callable[[], asyncio.Protocol], address: str, port: int, backlog: int
) -> asyncio.Server:
    """Listen on the IP address `address`, or raise `OSError`."""
    listener = socket.create_server((address, port), family=get_family(address), backlog=backlog)
    loop = asyncio.get_running_loop()
    return await loop.create_server(create_protocol, sock=listener, backlog=backlog)
