"""Makes a wiped peer fetch the decisions from a server, if any answers.

Another peer can have a chain that a recovery has abandoned, and an empty disk conflicts with no
chain. Every remaining server has taken part in that recovery.
"""

from collections.abc import Callable

from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.replication.freshness import Freshness


class SourcePriority:
    """Defers the height of any other peer until each server has answered or is suspected.

    The first that answers may be wiped or removed. The search ends with one that has that height.
    """

    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        freshness: Freshness,
        contacts: PeerSet,
        report_height: Callable[[int, int, float], None],
    ) -> None:
        self._index = environment.identity.index
        self._detector = detector
        self._history = history
        self._freshness = freshness
        self._contacts = contacts
        self._report_height = report_height
        self._deferred_source = self._deferred_height = 0

    @property
    def deferred_source(self) -> int | None:
        return self._deferred_source if self._deferred_height > self._history.height else None

    def handle_higher_height(self, sender: int, height: int, delay: float) -> None:
        if not self._should_defer(sender):
            self._report_height(sender, height, delay)
        elif height >= self._deferred_height:
            self._deferred_source, self._deferred_height = sender, height

    def check_timeouts(self) -> None:
        source, height = self._deferred_source, self._deferred_height
        if height > self._history.height:
            self._deferred_height = 0
            self.handle_higher_height(source, height, delay=0)

    def _should_defer(self, source: int) -> bool:
        if self._freshness.get_acceptor_status(self._history.height) is not AcceptorStatus.WIPED:
            return False
        if source in (servers := self._history.epoch.registry.servers | self._contacts):
            return False
        unheard = (p for p in servers if p != self._index and not self._detector.was_heard(p))
        return self._detector.select_peer(unheard) is not None
