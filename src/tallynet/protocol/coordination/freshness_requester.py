"""Asks for this process's proof of freshness, and routes the requests of other peers."""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.history import (
    FreshnessRequest,
)
from tallynet.protocol.messages.reports import (
    RouteRefused,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.roles.proposer.proposer import Proposer
from tallynet.protocol.services.routing.router import Router


class FreshnessRequester:
    def __init__(
        self, services: PeerServices, cell: Cell, router: Router, proposer: Proposer
    ) -> None:
        self._clock = services.environment.clock
        self._outbox = services.environment.outbox
        self._index = services.environment.identity.index
        self._nonce = services.environment.identity.nonce
        self._timing = services.environment.identity.timing
        self._epoch = services.history.epoch
        self._detector = services.detector
        self._freshness = services.freshness
        self._forwarder = services.forwarder
        self._tunnel = services.tunnel
        self._cell = cell
        self._router = router
        self._proposer = proposer
        self._request = PendingRequest(services.detector)
        self._refusal_time: float | None = None  # of this peer's first refused `FreshnessRequest`

    def handle_refusal(self) -> None:
        if self._refusal_time is None:
            self._refusal_time = self._clock.now

    def send_request(self) -> None:
        height = self._epoch.height
        self._clock.schedule_tick()
        leader = self._detector.select_peer(self._cell.iterate_leaders(height))
        # A wiped process asks again at once: the first poll has shown whether it is tolerated.
        key = self._freshness.has_proof and height > BOOTSTRAP_HEIGHT
        backup, period = None, self._timing.max_retry_delay_seconds
        if self._refusal_time is not None:  # after a mere delay, a backup would add to an overload
            candidates = self._cell.iterate_leaders(height)
            backup = self._detector.select_backup(candidates, self._refusal_time - period, period)
        tunneled = None if self._freshness.is_caught_up else self._tunnel.find_leader(self._cell)
        for rank, peer in enumerate(dict.fromkeys((leader, backup, tunneled))):
            if peer is not None and self._request.is_due(peer, (key, rank)):
                peers = PeerSet.from_indices([self._index] if height == BOOTSTRAP_HEIGHT else [])
                # A forwarder may repeat the request at the next height, where naming this process
                # would make its receipts for blobs count as those of a restarted keeper.
                is_proven = key and self._freshness.is_caught_up
                incarnations = () if is_proven else self._freshness.list_incarnations(self._epoch)
                request = FreshnessRequest(height, self._nonce, 0, peers, incarnations)
                send = self._tunnel.send_request if peer == tunneled else self._outbox.send_message
                send(peer, request)

    def handle_request(self, sender: int, request: FreshnessRequest) -> None:
        if request.level < self._router.top_level:
            self._forwarder.handle_request(sender, request)
            is_leader = request.level == 0 and self._epoch.is_server(self._index)
            proposers = self._proposer.election.iterate_candidates()
            if is_leader and any(map(self._detector.is_blocked, proposers)):
                refusal = RouteRefused(self._epoch.height, 0, NO_PEERS, is_from_leader=True)
                self._outbox.send_message(sender, refusal)
        else:
            self._proposer.handle_freshness_request(sender, request)
