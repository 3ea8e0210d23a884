"""The counts of a round's voters, which cost time only for the voters that are added."""

from collections import Counter

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.registry import Registry


class VoteCounter:
    """A removed voter stays in `voters`, and counts for no quorum and no target."""

    def __init__(self, registry: Registry, settings: Settings, listed: PeerSet = NO_PEERS) -> None:
        self._registry = registry
        self._settings = settings
        self.voters = NO_PEERS
        self.vote_count = 0
        self._cohort_counts = Counter[str]()  # only if the cohorts have a minimum
        # The acceptors among `voters`, and whether they and all phones would have a shortfall.
        self._last_outlook: tuple[PeerSet, bool] | None = None
        self.add_voters(listed)

    def add_voters(self, voters: PeerSet) -> None:
        added = voters - self.voters
        self.voters |= added
        self.vote_count += len(added & self._registry.indices)
        if added and self._settings.cohort_minimum_percent:
            for name, indices in self._registry.cohorts.items():
                self._cohort_counts[name] += len(added & indices)

    def find_shortfall(self) -> str | None:
        counts = self._cohort_counts
        return self._registry.describe_shortfall(
            self.vote_count, counts.__getitem__, self._settings
        )

    @property
    def needs_always_on_votes(self) -> bool:
        """Whether all phones would not reach the quorum or, once that is met, the target."""
        registry, settings = self._registry, self._settings
        if not registry.phones:
            return False
        acceptors = self.voters & registry.acceptors
        if not self.find_shortfall():
            return len(acceptors) + len(registry.phones) < registry.compute_target(settings)
        if self._last_outlook is None or self._last_outlook[0] != acceptors:
            shortfall = registry.find_shortfall(acceptors | registry.phones, settings)
            self._last_outlook = (acceptors, shortfall is not None)
        return self._last_outlook[1]
