"""Whether only the holders of an aborted attempt may have one of its acknowledged votes.

A server knows that of the votes in its own logs: each is *settled* once the open attempt admits it,
or once every old holder has answered the leader's search. A server that stops reports nothing, so
one cell of the open attempt *monitors* each old cell. Its leader collects the unsettled voters of
half of the old holders, and asks the leaders of those voters; its other holders ask that leader.
A commit is on a majority, which includes one of that half. Only the status depends on this.
"""

from collections.abc import Callable
from functools import cached_property
from itertools import filterfalse, takewhile

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.monitoring import SettlementReply, SettlementRequest
from tallynet.protocol.placement.aborted_layout import AbortedLayout
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.roles.holder.aborted_logs import AbortedLogs
from tallynet.protocol.roles.holder.holder import Holder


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
        self._reported_voters = NO_PEERS  # in the logs of other servers
        self._responders = PeerSet.from_indices([self._index])  # the logs speak for this peer
        # Whether no vote of the monitored cells is unsettled. Only holders monitor.
        self._is_confirmed = self._epoch.attempt == 1 or self._index not in cell.rule.members

    @property
    def is_pending(self) -> bool:
        return bool(self._find_unsettled_voters() or self._find_awaited_holders())

    def handle_request(self, sender: int, request: SettlementRequest) -> None:
        self._settled_voters |= self._find_settled_voters()
        self._add_reported_voters(request.voters)
        reply = SettlementReply(
            self._epoch.height,
            self._select_unsettled(PeerSet.from_indices(self._logs.read_voters())),
            request.voters - self._select_unsettled(request.voters),
            is_confirmed=not self.is_pending,
        )
        self._outbox.send_message(sender, reply)

    def handle_reply(self, sender: int, reply: SettlementReply) -> None:
        self._settled_voters |= reply.settled_voters & self._epoch.registry.indices
        if sender in self._find_awaited_holders():
            self._responders |= PeerSet.from_indices([sender])
            self._add_reported_voters(reply.unsettled_voters)
        self._is_confirmed |= reply.is_confirmed and sender in self._cell.rule.members

    def check_timeouts(self) -> None:
        if self._epoch.attempt == 1 or not self._epoch.is_server(self._index):
            return
        if self._clock.now < self._check_time:  # each check reads the logs
            if self._is_waiting:
                self._clock.schedule_check(self._check_time)
            return
        self._check_time = self._clock.now + self._timing.tick_interval_seconds
        self._is_waiting = self.is_pending
        if not self._is_waiting:
            return
        self._clock.schedule_check(self._check_time)
        for peer, voters in self._build_requests().items():
            if self._retries.should_transmit(peer, peer):
                self._outbox.send_message(peer, SettlementRequest(self._epoch.height, voters))

    def _build_requests(self) -> dict[int, PeerSet]:
        """Return the voters to ask about, by recipient."""
        requests: dict[int, PeerSet] = {}
        if awaited := self._find_awaited_holders():
            leader = self._select_leader(self._cell)
            peers = awaited if leader is None or leader == self._index else [leader]
            requests = dict.fromkeys(peers, NO_PEERS)
        # Only the leader of a monitor asks many cells, which bounds the fan-in of their leaders.
        remaining = self._find_unsettled_voters()
        if own_voters := remaining - self._reported_voters:
            for old_cell in filter(None, (old.get_cell(self._index) for old in self._old_layouts)):
                if voters := own_voters & old_cell.voters:
                    cells = self._epoch.layout.cells
                    leader = self._select_leader(cells[old_cell.cell_index % len(cells)])
                    if leader is not None and leader != self._index:
                        requests[leader] = requests.get(leader, NO_PEERS) | voters
                        remaining -= voters
        for cell in dict.fromkeys(map(self._epoch.layout.get_cell, remaining)):
            if cell is not None and (leader := self._select_leader(cell)) is not None:
                requests[leader] = requests.get(leader, NO_PEERS) | (remaining & cell.voters)
        return requests

    def _select_leader(self, cell: Cell) -> int | None:
        leaders = cell.iterate_leaders(self._epoch.height)
        return self._detector.select_peer(takewhile(self._epoch.is_server, leaders))

    def _add_reported_voters(self, voters: PeerSet) -> None:
        if added := (voters & self._epoch.registry.indices) - self._reported_voters:
            self._reported_voters |= added
            self._is_waiting = True
            self._clock.schedule_tick()

    def _find_unsettled_voters(self) -> PeerSet:
        own_voters = PeerSet.from_indices(self._logs.read_voters())
        return self._select_unsettled(own_voters | self._reported_voters)

    def _select_unsettled(self, voters: PeerSet) -> PeerSet:
        voters = (voters & self._epoch.registry.indices) - self._settled_voters
        voters -= self._epoch.ledger.voters
        return PeerSet.from_indices(filterfalse(self._holder.is_admitted, voters))

    def _find_awaited_holders(self) -> PeerSet:
        awaited = NO_PEERS
        for holders in () if self._is_confirmed else self._monitored_holders:
            if 2 * len(holders & self._responders) < len(holders):
                awaited |= holders - self._responders
        return awaited

    @cached_property
    def _monitored_holders(self) -> list[PeerSet]:
        """The registered holders of each old cell that this peer's cell monitors."""
        return [
            layout.cells[index].rule.members & self._epoch.registry.indices
            for layout in self._old_layouts
            for index in range(self._cell.index, len(layout.cells), len(self._epoch.layout.cells))
        ]

    @cached_property
    def _old_layouts(self) -> list[AbortedLayout]:
        return [self._history.load_aborted_layout(h) for h in self._epoch.aborted_heights]
