"""Finds the servers that this peer misses, while a proposer plans an abort for partial links."""

import math

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.records.handover import MissingLinks


class LinkSurvey:
    def __init__(self, services: PeerServices) -> None:
        self._clock = services.environment.clock
        self._index = services.environment.identity.index
        self._timing = services.environment.identity.timing
        self._detector = services.detector
        self._servers = services.history.epoch.registry.servers - PeerSet.from_index(self._index)
        self._ping_time = -math.inf
        self._missed: MissingLinks = ()

    def find_missing_links(self) -> MissingLinks:
        """Ping all servers in each `ping_timeout_seconds`, and judge them by the previous pings."""
        detector, now, timing = self._detector, self._clock.now, self._timing
        if now >= self._ping_time + timing.ping_timeout_seconds:
            heard = (p for p in self._servers if detector.was_heard_since(p, self._ping_time))
            missed = self._servers - (PeerSet.from_indices(heard) - detector.suspected)
            is_recent = now < self._ping_time + timing.demand_lease_seconds
            self._missed = ((self._index, missed),) if is_recent else ()
            self._ping_time = now
            for peer in self._servers:
                detector.send_ping(peer)
        return self._missed
