"""Whether only the holders of an aborted attempt may have one of its acknowledged votes.

A server knows that of the votes in its own logs: each is *settled* once the open attempt admits it,
or once every old holder has answered the leader's search. A server that stops reports nothing, so
the holders of the open attempt also wait for half of the old holders to confirm that their votes
are settled. A commit is on a majority, which includes one of them. Only the status depends on this.
"""

from collections.abc import Callable
from functools import cached_property

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.monitoring import SettlementReply, SettlementRequest
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.roles.holder.aborted_logs import AbortedLogs
from tallynet.protocol.roles.holder.holder import Holder

# The requests grow with the square of the holders. Of a larger cell, a holder that still runs
# almost always has the vote in its own log.
MAX_POLLED_HOLDER_COUNT = 16


class CarryConfirmations:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        cell: Cell,
        logs: AbortedLogs,
        holder: Holder,
        find_settled_voters: Callable[[], PeerSet],
    ) -> None:
        """`find_settled_voters` returns those that this peer has settled as the cell's leader."""
        self._index = environment.identity.index
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self._epoch = history.epoch
        self._cell = cell
        self._logs = logs
        self._holder = holder
        self._find_settled_voters = find_settled_voters
        self._retries = detector.create_retries()
        self._check_time = self._clock.now
        self._is_waiting = False  # as of the last check
        self._settled_voters = NO_PEERS  # according to any leader of this attempt
        self._confirmed = PeerSet.from_indices([self._index])  # the logs speak for this peer

    @property
    def is_pending(self) -> bool:
        return self._has_unsettled_votes() or bool(self._find_awaited_holders())

    def handle_request(self, sender: int, request: SettlementRequest) -> None:
        settled = self._find_settled_voters() if sender in self._cell.voters else NO_PEERS
        reply = SettlementReply(self._epoch.height, self._has_unsettled_votes(), settled)
        self._outbox.send_message(sender, reply)

    def handle_reply(self, sender: int, reply: SettlementReply) -> None:
        self._settled_voters |= reply.settled_voters & self._cell.voters
        if not reply.has_unsettled_votes:
            self._confirmed |= PeerSet.from_indices([sender])

    def check_timeouts(self) -> None:
        if self._epoch.attempt == 1 or not self._epoch.is_server(self._index):
            return
        if self._clock.now < self._check_time:  # each check reads the logs
            if self._is_waiting:
                self._clock.schedule_check(self._check_time)
            return
        self._check_time = self._clock.now + self._timing.tick_interval_seconds
        peers: list[int | None] = [*self._find_awaited_holders()]
        if self._has_unsettled_votes():
            leaders = self._cell.iterate_leaders(self._epoch.height)
            peers.append(self._detector.find_unsuspected(leaders))
        self._is_waiting = bool(peers)
        for peer in dict.fromkeys(peers):
            self._clock.schedule_check(self._check_time)
            if peer is not None and self._retries.should_transmit(peer, peer):
                self._outbox.send_message(peer, SettlementRequest(self._epoch.height))

    def _has_unsettled_votes(self) -> bool:
        voters = PeerSet.from_indices(self._logs.read_voters()) & self._cell.voters
        return not all(map(self._holder.is_admitted, voters - self._settled_voters))

    def _find_awaited_holders(self) -> PeerSet:
        awaited = NO_PEERS
        for holders in self._old_holders:
            if 2 * len(holders & self._confirmed) < len(holders):
                awaited |= holders - self._confirmed
        return awaited

    @cached_property
    def _old_holders(self) -> list[PeerSet]:
        """The registered holders of each aborted attempt that had a single, small cell."""
        if self._index not in self._cell.rule.members:
            return []
        layouts = (self._history.load_epoch(h).layout for h in self._epoch.aborted_heights)
        groups = (layout.cells[0].rule.members for layout in layouts if len(layout.cells) == 1)
        return [
            holders & self._epoch.registry.indices
            for holders in groups
            if len(holders) <= MAX_POLLED_HOLDER_COUNT
        ]
