"""Finds a path that drops only full-sized packets, as a path MTU black hole does.

Handshakes and pings pass such a path, so each redial would clear a suspicion. A *check* is a padded
ping, whose pong is padded too. It has no timeout, since it can wait behind data on a slow link. On
such a path it stalls the connection, which causes a suspicion that only its pong can clear.
"""

import math

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.environment import Environment

PADDING = bytes(1_500)  # exceeds the payload of one Ethernet packet


class PathChecks:
    def __init__(self, environment: Environment) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self.unanswered = NO_PEERS
        self._ping_times: dict[int, float] = {}  # of the last padded ping

    def start_check(self, peer: int) -> bool:
        """Return whether a padded ping is due, which it is not soon after another one."""
        interval = self._timing.path_check_interval_seconds
        if is_due := self._clock.now >= self._ping_times.get(peer, -math.inf) + interval:
            self.unanswered |= PeerSet.from_indices([peer])
        return is_due

    def should_repeat_ping(self, peer: int) -> bool:
        delay = self._timing.ping_interval_seconds
        return peer in self.unanswered and self._clock.now >= self._ping_times[peer] + delay

    def record_ping(self, peer: int) -> bytes:
        """Return the padding of a ping that is sent to `peer` now."""
        if peer not in self.unanswered:
            return b""
        self._ping_times[peer] = self._clock.now
        return PADDING

    def finish_check(self, peer: int) -> None:
        self.unanswered -= PeerSet.from_indices([peer])
