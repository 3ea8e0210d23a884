"""Tells the connections of phones from those of peers, on a port that serves both.

A TLS connection begins with a handshake record, and one between peers with their preamble. So a
gateway needs no port of its own, and no further rule in a firewall or a load balancer.
"""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from typing import cast

from tallynet.runtime.fair_share import get_address_group, select_oldest_entry
from tallynet.runtime.limits import TransportLimits
from tallynet.runtime.tasks import start_background_task

_TLS_HANDSHAKE_TYPE = b"\x16"


class SharedPort:
    def __init__(self, limits: TransportLimits) -> None:
        self.accept_phone: Callable[[socket.socket], object] = socket.socket.close
        self._limits = limits
        self._loop = asyncio.get_running_loop()
        self._waiting: dict[socket.socket, asyncio.TimerHandle] = {}
        self._groups: dict[socket.socket, str] = {}  # of those that wait, oldest first
        self._tasks: set[asyncio.Task[None]] = set()

    def create_protocol(self, create_peer: Callable[[], asyncio.Protocol]) -> asyncio.Protocol:
        return _Detacher(lambda connection: self._await_first_byte(connection, create_peer))

    def close(self) -> None:
        for connection in list(self._waiting):
            self._close_connection(connection)

    def _await_first_byte(
        self, connection: socket.socket, create_peer: Callable[[], asyncio.Protocol]
    ) -> None:
        try:
            self._groups[connection] = get_address_group(connection.getpeername()[0])
        except OSError:  # it has been reset
            connection.close()
            return
        timeout = self._limits.handshake_timeout_seconds
        self._waiting[connection] = self._loop.call_later(
            timeout, self._close_connection, connection
        )
        self._loop.add_reader(connection.fileno(), self._route_connection, connection, create_peer)
        if len(self._waiting) > self._limits.inbound_handshake_count:
            self._close_connection(select_oldest_entry(self._groups))

    def _route_connection(
        self, connection: socket.socket, create_peer: Callable[[], asyncio.Protocol]
    ) -> None:
        async def attach_peer() -> None:
            with contextlib.suppress(OSError):
                await self._loop.connect_accepted_socket(create_peer, connection)

        self._stop_waiting(connection)
        first_byte = b""
        with contextlib.suppress(OSError):
            first_byte = connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        if first_byte == _TLS_HANDSHAKE_TYPE:
            self.accept_phone(connection)
        elif first_byte:
            self._tasks.add(task := start_background_task(attach_peer()))
            task.add_done_callback(self._tasks.discard)
        else:
            connection.close()

    def _stop_waiting(self, connection: socket.socket) -> None:
        self._waiting.pop(connection).cancel()
        del self._groups[connection]
        self._loop.remove_reader(connection.fileno())

    def _close_connection(self, connection: socket.socket) -> None:
        self._stop_waiting(connection)
        connection.close()


class _Detacher(asyncio.Protocol):
    """Takes the socket from its transport, which would consume the first byte."""

    def __init__(self, accept_socket: Callable[[socket.socket], None]) -> None:
        self._accept_socket = accept_socket

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        with contextlib.suppress(OSError):  # too many open files
            self._accept_socket(transport.get_extra_info("socket").dup())
        cast(asyncio.Transport, transport).abort()
