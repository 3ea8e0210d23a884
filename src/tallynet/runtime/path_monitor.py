"""Finds the connections of an outbound-only peer that a change of address has broken.

Such a change breaks all of them at once, and resets none. No other peer can dial this one, so it
must notice before the others suspect it. The monitor sends nothing while TCP has no loss,
and it does not wake an idle phone: an unanswered heartbeat is followed by pings, which start it.
"""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable

from tallynet.runtime.connection import Connection
from tallynet.runtime.hosts import is_local_address

# Consecutive retransmission timeouts. TCP adapts their length to the round-trip time.
# Lossy links often reach 2; see journal/decisions/address-changes.md.
STALLED_TIMEOUT_COUNT = 3
# A connection with an acknowledgement this recent has survived whatever broke the stalled one.
RECENT_ACKNOWLEDGEMENT_SECONDS = 1.0
# Checks go on for this long after a frame was sent. A peer that is being waited for answers a ping
# every 2 s, and one that is waiting repeats its requests at least every 8 s.
ACTIVE_SECONDS = 10.0


class PathMonitor:
    def __init__(
        self,
        list_connections: Callable[[], list[Connection]],
        can_connect: Callable[[int], Awaitable[bool]],
        replace_connections: Callable[[list[Connection], str], None],
    ) -> None:
        self._list_connections = list_connections
        self._can_connect = can_connect
        self._replace_connections = replace_connections
        self._is_active = asyncio.Event()
        self.extend_checks()

    def extend_checks(self) -> None:
        self._end_time = time.monotonic() + ACTIVE_SECONDS
        self._is_active.set()

    async def check_periodically(self, interval_seconds: float) -> None:
        while await self._is_active.wait():
            if time.monotonic() > self._end_time:
                self._is_active.clear()
                continue
            await asyncio.sleep(interval_seconds)
            self._check_local_addresses()
            await self._check_stalled_connection()

    def _check_local_addresses(self) -> None:
        connections = self._list_connections()
        for address in {connection.local_address for connection in connections}:
            if not is_local_address(address):
                broken = [c for c in connections if c.local_address == address]
                self._replace_connections(broken, f"the local address {address} is gone")

    async def _check_stalled_connection(self) -> None:
        """Detect a NAT or firewall that has changed the public address or lost its state.

        A new TCP handshake waits in the same queues as the retransmissions. So if it completes
        while they stay unanswered, the cause is neither congestion nor a failed remote peer.
        """
        if not (stalled := self._list_stalled_connections()):
            return
        sampled = random.choice(stalled)
        if await self._can_connect(sampled.peer) and sampled in self._list_stalled_connections():
            broken = [c for c in self._list_connections() if c is sampled or _is_silent(c)]
            self._replace_connections(broken, f"only a new connection reaches peer {sampled.peer}")

    def _list_stalled_connections(self) -> list[Connection]:
        return [
            connection
            for connection in self._list_connections()
            if connection.read_tcp_state().timeout_count >= STALLED_TIMEOUT_COUNT
        ]


def _is_silent(connection: Connection) -> bool:
    state = connection.read_tcp_state()
    return bool(state.timeout_count) or state.silent_seconds > RECENT_ACKNOWLEDGEMENT_SECONDS
