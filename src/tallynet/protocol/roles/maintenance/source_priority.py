"""Makes a wiped peer fetch the decisions from a server, if any answers.

Another peer can have a chain that a recovery has abandoned, and an empty disk conflicts with no
chain. Every remaining server has taken part in that recovery.

The height of an intermittent peer is only noted, until the operator recovers the network.
"""

from collections.abc import Callable

from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.trust import Trust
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
        trust: Trust,
        freshness: Freshness,
        contacts: PeerSet,
        report_height: Callable[[int, int, float], None],
    ) -> None:
        self._index = environment.identity.index
        self._detector = detector
        self._history = history
        self._trust = trust
        self._freshness = freshness
        self._contacts = contacts
        self._report_height = report_height
        self._deferred_source = self._deferred_height = 0
        self._phone_heights: dict[int, int] = {}  # above this peer's, when they were announced

    @property
    def deferred_source(self) -> int | None:
        if self._deferred_height > self._history.height:
            return self._deferred_source
        return self.find_later_phone()

    def find_later_phone(self) -> int | None:
        """Return a reachable intermittent peer that has announced a higher height."""
        height, suspected = self._history.height, self._detector.suspected
        phones = (p for p, item in self._phone_heights.items() if item > height)
        return next((phone for phone in phones if phone not in suspected), None)

    def handle_higher_height(self, sender: int, height: int, delay: float) -> None:
        if not self._trust.is_history_source(sender):
            self._phone_heights[sender] = height
        elif not self._should_defer(sender):
            self._report_height(sender, height, delay)
        elif height >= self._deferred_height:
            self._deferred_source, self._deferred_height = sender, height

    def check_timeouts(self, is_fetching: bool) -> None:
        """A recovery tries each phone in turn, since any of them may have stopped."""
        source, height = self._deferred_source, self._deferred_height
        if height > self._history.height:
            self._deferred_height = 0
            self.handle_higher_height(source, height, delay=0)
        elif (
            self._trust.is_recovering
            and not is_fetching
            and (phone := self.find_later_phone()) is not None
        ):
            self.handle_higher_height(phone, self._phone_heights.pop(phone), delay=0)

    def _should_defer(self, source: int) -> bool:
        if self._freshness.get_acceptor_status(self._history.height) is not AcceptorStatus.WIPED:
            return False
        if source in (servers := self._history.epoch.registry.servers | self._contacts):
            return False
        unheard = (p for p in servers if p != self._index and not self._detector.was_heard(p))
        return self._detector.select_peer(unheard) is not None
