"""Keeps peers whose chains of decisions differ from working together.

Chains fork only beyond the fault bounds, as when most disks are restored from a backup. Votes are
coded against the previous labels, so one from another chain would be counted for other classes.

Each message has a *chain tag*: a prefix of the hash of the decision below its height. A receiver at
that height or above compares it with its own chain. If they differ, it drops the message, treats
the sender as unreachable, and returns a `Pong` of that height, in which the sender finds the same
difference. A receiver below that height cannot compare, but then it asks for the missing decisions,
and the other side compares the tag of that request.
"""

from collections.abc import Callable
from random import Random

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.links import Pong

# Each new conflict is followed by pings to this many holders, so that a peer on the losing side
# soon knows that, although it may have nothing else to send. As many of the conflicting peers are
# pinged once per heartbeat interval, since a conflict ends when its peer gets another disk.
PING_COUNT = 3


class ChainConflicts:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        random: Random,
        history: History,
        contacts: PeerSet,
        lacks_quorum: Callable[[], bool],
    ) -> None:
        """`contacts` are servers, which the other chain alone may have registered."""
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._index = environment.identity.index
        self._detector = detector
        self._random = random
        self._history = history
        self._contacts = contacts
        self._lacks_quorum = lacks_quorum
        self._peers = NO_PEERS
        self._recent_peers: set[int] = set()  # with a conflict since the last pings
        self._ping_time = self._clock.now

    @property
    def peers(self) -> PeerSet:
        """The registered peers and contacts whose last comparable message had another chain."""
        return self._peers and self._peers & (self._history.epoch.registry.indices | self._contacts)

    @property
    def unregistered_servers(self) -> PeerSet:
        return self.peers - self._history.epoch.registry.indices

    @property
    def is_diverged(self) -> bool:
        """Whether so many peers have another chain that this peer's own cannot take its vote."""
        if not (peers := self.peers):
            return False
        registry, holders = self._history.epoch.registry, self._get_holders()
        # The servers that a recovery has removed as lost are silent, and never conflict.
        server_count = len(peers & (registry.servers | self._contacts))
        agreeing_count = len(holders - peers - self._detector.suspected)
        if self._lacks_quorum() and server_count >= max(1, agreeing_count):
            return True
        quorum = registry.compute_decision_quorum(self._history.epoch.settings)
        has_quorum = len(registry.acceptors - peers) >= quorum
        return not has_quorum or 2 * len(holders & peers) > len(holders)

    def check_message(self, sender: int, message: Message) -> bool:
        """Return whether to handle `message`. If not, the failure detector ignores it too."""
        height = message.height
        if not 0 < height <= self._history.height:
            # A higher `Pong` answers a message of this peer whose tag the sender has accepted.
            is_accepted = height > 0 and type(message) is Pong
        elif not (is_accepted := message.chain_tag == self._history.get_chain_tag(height)):
            self._add_conflict(sender)
            if type(message) is not Pong:
                self._outbox.send_message(sender, Pong(height))
        if not self._peers or sender not in self._peers:
            return True
        if is_accepted:
            self._peers -= PeerSet.from_indices([sender])
            self._outbox.notify_progress()
            self._ping_sample(self.peers)
        return is_accepted

    def check_timeouts(self) -> None:
        if (peers := self.peers) and self._clock.check_deadline(self._ping_time):
            self._ping_time = self._clock.now + self._timing.heartbeat_interval_seconds
            self._clock.schedule_check(self._ping_time)
            # An outbound-only peer cannot be dialled, and an unregistered server may never return,
            # so the conflict of either lasts only while it sends.
            servers = self._history.epoch.registry.servers
            silent = (peer for peer in peers if not (peer in servers or peer in self._recent_peers))
            self._peers -= PeerSet.from_indices(silent)
            self._recent_peers = set()
            if self.peers != peers:
                self._outbox.notify_progress()
            self._ping_sample(self.peers)

    def _add_conflict(self, peer: int) -> None:
        self._outbox.count_mark(Mark.CHAIN_CONFLICT)
        self._detector.handle_connection_failure(peer)
        self._recent_peers.add(peer)
        if peer not in self._peers:
            self._peers |= PeerSet.from_indices([peer])
            self._outbox.notify_progress()
            self._clock.schedule_tick()
            self._ping_sample(self._get_holders() - self._peers)

    def _ping_sample(self, peers: PeerSet) -> None:
        others = [peer for peer in peers if peer != self._index]
        for peer in self._random.sample(others, min(PING_COUNT, len(others))):
            self._detector.send_ping(peer)

    def _get_holders(self) -> PeerSet:
        """Return those of this peer's cell or, if it is not registered, of any cell."""
        layout = self._history.epoch.layout
        return (layout.get_cell(self._index) or layout.cells[0]).rule.members
