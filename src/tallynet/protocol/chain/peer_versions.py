"""What this peer knows at first hand about releases: its own, and those that it has refused."""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.records.handover import VersionEvidence
from tallynet.protocol.versions import NEWEST_VERSION


class PeerVersions:
    def __init__(
        self, environment: Environment, detector: FailureDetector, history: History
    ) -> None:
        self.newest_version = NEWEST_VERSION
        self._clock = environment.clock
        self._index = environment.identity.index
        self._detector = detector
        self._history = history
        self._refusals: dict[int, tuple[float, int]] = {}  # by peer: the time and the height

    def record_too_old_peer(self, peer: int) -> None:
        if peer in self._history.epoch.registry.acceptors:
            self._refusals[peer] = (self._clock.now, self._history.height)

    def find_too_old_peers(self) -> PeerSet:
        """Return the refused peers that have neither returned nor been removed."""
        self._refusals = {
            p: item for p, item in self._refusals.items() if self._is_absent(p, *item)
        }
        return PeerSet.from_indices(self._refusals) if self._refusals else NO_PEERS

    def build_evidence(self) -> VersionEvidence | None:
        is_upgraded = self.newest_version > self._history.epoch.settings.cluster_version
        upgraded = PeerSet.from_indices([self._index]) if is_upgraded else NO_PEERS
        return VersionEvidence(upgraded, self.find_too_old_peers()) or None

    def _is_absent(self, peer: int, refusal_time: float, refusal_height: int) -> bool:
        """The decision that follows the refusal can still list the peer as reachable."""
        epoch = self._history.epoch
        is_listed = epoch.height > refusal_height + 1 and peer in epoch.layout.reachable
        has_returned = is_listed or self._detector.was_heard_since(peer, refusal_time)
        return peer in epoch.registry.acceptors and not has_returned
