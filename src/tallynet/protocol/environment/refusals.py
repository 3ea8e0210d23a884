"""The sources that cannot serve one request, so that the requester turns to the next one."""

import math

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.environment import Environment


class Refusals:
    def __init__(self, environment: Environment) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self.peers = NO_PEERS
        self.pass_count = 0  # part of the key of a retransmission, so a new pass sends at once
        self._restart_time = math.inf

    def add_peer(self, peer: int) -> None:
        self.peers |= PeerSet.from_indices([peer])

    def handle_exhaustion(self) -> None:
        """Call it while no source is left. All are asked again later, as others may return."""
        delay = min(
            self._timing.retry_delay_seconds * (1 + self.pass_count),
            self._timing.max_retry_delay_seconds,
        )
        self._restart_time = min(self._restart_time, self._clock.now + delay)
        if self._clock.check_deadline(self._restart_time):
            self.peers, self._restart_time = NO_PEERS, math.inf
            self.pass_count += 1
