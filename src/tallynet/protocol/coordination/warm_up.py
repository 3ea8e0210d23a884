"""Prepares the roles and connections of an attempt after the last decision's labels have spread."""

import math
from collections.abc import Sequence
from functools import lru_cache, partial

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.placement import has_low_bandwidth
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.roles.leader.cell_leader import CellLeader
from tallynet.protocol.roles.proposer.proposer import Proposer
from tallynet.protocol.roles.voter.outbound_connections import OutboundConnections
from tallynet.protocol.roles.voter.uploader import Uploader
from tallynet.protocol.roles.voter.voter import Voter
from tallynet.protocol.services.dispersal.disperser import Disperser
from tallynet.protocol.services.routing.router import Router


class WarmUp:
    def __init__(
        self,
        services: PeerServices,
        cell: Cell,
        voter: Voter,
        uploader: Uploader,
        disperser: Disperser,
        cell_leader: CellLeader,
        router: Router,
        proposer: Proposer,
        delivery_seconds: float,
    ) -> None:
        """Other peers may need `delivery_seconds` more for the labels of the last decision."""
        self._clock = services.environment.clock
        self._outbox = services.environment.outbox
        self._index = services.environment.identity.index
        self._epoch = services.history.epoch
        self._detector = services.detector
        self._disk = services.disk
        self._leases = services.leases
        self._cell = cell
        self._voter = voter
        self._uploader = uploader
        self._disperser = disperser
        self._cell_leader = cell_leader
        self._router = router
        self._proposer = proposer
        self._standby_parents = self._epoch.layout.list_standby_parents(self._index)
        self._list_leaders = lru_cache(1)(partial(cell.list_connected_leaders, self._epoch.height))
        self._connections = OutboundConnections(services.environment, services.detector)
        delay = services.environment.identity.timing.warm_up_delay_seconds
        # Its upload is the longest step of a burst, and a handshake would add two slow round trips.
        self._needs_delegate_connection = (
            self._epoch.height > BOOTSTRAP_HEIGHT
            and has_low_bandwidth(self._epoch.registry.members[self._index])
        )
        self._lease_time = self._clock.now + delay  # the next voting may not wait for slow labels
        self._warm_up_time: float | None = self._clock.now + max(delay, 2 * delivery_seconds)

    def request_check(self) -> None:
        """Have an outbound-only voter check its connection to the leader."""
        self._connections.request_check()

    def check_timeouts(self, is_ready: bool, absent: PeerSet) -> None:
        """`absent` is according to the cell's leader."""
        if self._needs_delegate_connection and is_ready:
            self._needs_delegate_connection = False
            self._outbox.open_connection(self._uploader.list_first_delegates()[0])
        if self._warm_up_time is not None and self._clock.check_deadline(self._warm_up_time):
            self._warm_up_time = None
            self._disk.request_sync()
            if self._epoch.height > BOOTSTRAP_HEIGHT:
                self._warm_up()
        if is_ready and self._clock.check_deadline(self._lease_time):
            self._lease_time = -math.inf  # a clock can jump back
            leaders = self._list_leaders(absent | self._detector.refusing)
            self._leases.check_timeouts(leaders, is_vote_admitted=self._voter.state == "admitted")
            if self._warm_up_time is None:
                self._ensure_connections(leaders)

    def _ensure_connections(self, leaders: Sequence[int]) -> None:
        """Leaders wait for a voter that they reach, and the standby parent brings the result."""
        if self._voter.state != "admitted":
            self._connections.ensure_leader_connections(leaders)
        if self._voter.state != "none":
            self._connections.ensure_connections(self._standby_parents)

    def _warm_up(self) -> None:
        """Take handshakes, phase 1 and the codec's tables off the next round's critical path."""
        index, epoch = self._index, self._epoch
        self._voter.warm_up()
        self._cell_leader.warm_up()
        self._proposer.warm_up()
        leader = self._cell.get_first_leader(epoch.height)
        if index in epoch.layout.absent:  # otherwise the cell does not wait for its vote
            self._detector.send_ping(leader)
        peers = [leader, *self._uploader.list_first_delegates()]
        if leader == index:
            peers.append(next(self._router.iterate_candidates(1, self._cell.index)))
        if peers[1] == index:  # it disperses; of two peers that do, the lower index connects
            delegates = self._disperser.get_delegates()
            peers += [
                holder
                for holder in self._cell.holders
                if holder > index or holder in delegates or index not in self._cell.rule.members
            ]
        peers += self._standby_parents
        peers += epoch.graph.list_consuming_peers(index, epoch.height)
        for peer in dict.fromkeys(peers):
            self._outbox.open_connection(peer)
