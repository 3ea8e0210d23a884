"""Makes a wiped peer fetch the decisions from a server.

An outbound-only peer can have a chain that a recovery has abandoned, and an empty disk conflicts
with no chain. Every remaining server has taken part in that recovery, and so has a majority of the
acceptors. See journal/bugs/ops-62-abandoned-chain-returns.md.
"""

from collections import Counter
from collections.abc import Callable

from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.base import Message
from tallynet.protocol.replication.freshness import Freshness


class SourcePriority:
    """Defers the height of any other peer until each server has answered.

    The first that answers may be wiped or removed. The search ends with one that has that height.
    A suspected server may only be cut off, so it is skipped only if a quorum has confirmed this
    peer's chain, if most acceptors are ahead of it, or on the operator's order.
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
        self._positions: dict[int, tuple[int, int]] = {}  # (height, chain tag), by deferred peer

    @property
    def deferred_source(self) -> int | None:
        return self._deferred_source if self._deferred_height > self._history.height else None

    def handle_higher_height(self, sender: int, message: Message, delay: float) -> None:
        if self._needs_server(sender):
            self._positions[sender] = (message.height, message.chain_tag)
            if not self._may_follow(sender, is_ordered=False):
                if message.height >= self._deferred_height:
                    self._deferred_source, self._deferred_height = sender, message.height
                return
        self._report_height(sender, message.height, delay)

    def check_timeouts(self, is_ordered: bool = False) -> None:
        """`is_ordered`: the operator has ordered this peer to recover the network."""
        if (source := self.deferred_source) is None:
            self._positions.clear()
        elif not self._needs_server(source) or self._may_follow(source, is_ordered):
            height, self._deferred_height = self._deferred_height, 0
            self._report_height(source, height, 0)

    def _needs_server(self, source: int) -> bool:
        status = self._freshness.get_acceptor_status(self._history.height)
        return status is AcceptorStatus.WIPED and source not in self._get_servers()

    def _may_follow(self, source: int, is_ordered: bool) -> bool:
        detector = self._detector
        unheard = [p for p in self._get_servers() if p != self._index and not detector.was_heard(p)]
        if detector.select_peer(unheard) is not None:
            return False
        may_skip_servers = is_ordered or self._freshness.has_newest_decision
        return not unheard or may_skip_servers or self._is_in_majority(source)

    def _is_in_majority(self, source: int) -> bool:
        """Return whether most acceptors are ahead, and `source` has their most common position."""
        acceptors = self._history.epoch.registry.acceptors
        counts = Counter(
            position
            for peer, position in self._positions.items()
            if peer in acceptors and position[0] > self._history.height
        )
        has_majority = 2 * counts.total() > len(acceptors)
        return has_majority and counts[self._positions[source]] == max(counts.values())

    def _get_servers(self) -> PeerSet:
        return self._history.epoch.registry.servers | self._contacts
