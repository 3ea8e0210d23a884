"""Finds a path that drops only full-sized packets, as a path MTU black hole does.

Handshakes and pings pass such a path, so each redial would clear a suspicion. A *check* is a padded
ping, whose pong is padded too. It has no timeout, since it can wait behind data on a slow link. On
such a path it stalls the connection, which causes a suspicion that only its pong can clear.

A path to or from a phone is checked only after its connections have failed repeatedly, and each
check is repeated with backoff: padding after a phone's timeouts, or in each ping, would keep an
overloaded server overloaded.
"""

import math
from collections.abc import Callable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.environment import Environment

PADDING = bytes(1_500)  # exceeds the payload of one Ethernet packet


class PathChecks:
    def __init__(self, environment: Environment, is_server: Callable[[int], bool]) -> None:
        self._clock = environment.clock
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._is_server = is_server
        self.unanswered = NO_PEERS
        self._pings: dict[int, tuple[float, float]] = {}  # by peer: the last time and retry delay

    def start_check(self, peer: int, has_connection_failed: bool) -> bool:
        """Return whether to send a padded ping, which is not due soon after another one."""
        time, _ = self._pings.get(peer, (-math.inf, 0))
        if self._clock.now < time + self._timing.reminder_interval_seconds:
            return False
        if not (has_connection_failed or (self._is_server(self._index) and self._is_server(peer))):
            return False
        self.unanswered |= PeerSet.from_indices([peer])
        self._pings[peer] = (self._clock.now, self._timing.retry_delay_seconds)
        return True

    def repeat_check(self, peer: int) -> bool:
        """Return whether to send the unanswered padded ping again."""
        time, delay = self._pings[peer]
        if is_due := self._clock.now >= time + delay:
            delay = min(2 * delay, self._timing.reminder_interval_seconds)
            self._pings[peer] = (self._clock.now, delay)
        return is_due

    def finish_check(self, peer: int) -> None:
        self.unanswered -= PeerSet.from_indices([peer])
