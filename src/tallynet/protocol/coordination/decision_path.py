"""The way of the result from this peer onward: probed after the close, and used for `Decided`."""

from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.messages.history import (
    Decided,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.roles.holder.holder import Holder
from tallynet.protocol.roles.leader.cell_leader import CellLeader
from tallynet.protocol.services.dispersal.disperser import Disperser
from tallynet.protocol.services.routing.chunked_request import compute_chunk_wait
from tallynet.protocol.services.routing.relay import Relay
from tallynet.protocol.services.tallying.task_runner import TaskRunner


class DecisionPath:
    def __init__(
        self,
        services: PeerServices,
        cell: Cell,
        relay: Relay,
        runner: TaskRunner,
        disperser: Disperser,
        holder: Holder,
        cell_leader: CellLeader,
    ) -> None:
        self._clock = services.environment.clock
        self._outbox = services.environment.outbox
        self._index = services.environment.identity.index
        self._is_intermittent = services.environment.identity.certificate.is_intermittent
        self._epoch = services.history.epoch
        self._detector = services.detector
        self._cell = cell
        self._relay = relay
        self._runner = runner
        self._disperser = disperser
        self._holder = holder
        self._cell_leader = cell_leader
        self._decided: Decided | None = None

    def announce_decision(self, decision_hash: bytes) -> None:
        """Both relay parents may be lost, so delegates and leaders tell those that wait."""
        if self._decided is not None:
            return
        self._decided = Decided(self._epoch.height + 1, decision_hash, self._relay.tail_count)
        self._relay.end_broadcasts()
        if self._is_intermittent:
            return
        peers = [*self._relay.list_downstream_peers(), *self._disperser.voters]
        if self._cell_leader.is_leading:
            peers += [*self._cell.holders, *self._cell_leader.list_waiting_voters()]
        for peer in dict.fromkeys(peers):
            if peer != self._index:
                self.send_decided(peer)

    def send_decided(self, peer: int) -> None:
        assert self._decided is not None
        self._outbox.send_message(peer, self._decided)

    def is_proposal_timely(self) -> bool:
        """Return whether a proposal is spreading. A probe of its sender would wait behind it."""
        if not self._relay.has_proposal():
            return False
        timeout = self._detector.hedge_timeout_seconds
        if compute_chunk_wait(timeout, self._relay.tail_count):
            return True  # it is too costly to repeat for less than a suspicion
        remaining_seconds = timeout - self._relay.delivery_seconds
        if remaining_seconds > 0 and self._cell_leader.is_leading:
            self._clock.schedule_check(self._clock.now + max(remaining_seconds, timeout / 4))
        return remaining_seconds > 0

    def probe_successors(self) -> None:
        """Find the silent peers on the way of the tally and the labels before those are sent."""
        closing_time = self._holder.closing_time
        is_recent = self._clock.now < closing_time + 2 * self._detector.hedge_timeout_seconds
        if is_recent and not self._relay.has_proposal():
            self._runner.probe_consumers(closing_time)
            self._relay.probe_children(closing_time)
