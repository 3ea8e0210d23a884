"""The proposers that have answered this peer that they find no quorum."""

from tallynet.protocol.environment.environment import Environment

# If the fleet has no quorum, every proposer is blocked, and each one that is asked polls all peers.
MAX_BACKUP_PROPOSER_COUNT = 2


class BlockedProposers:
    """A proposer repeats its refusal for as long as it is blocked, so each entry expires."""

    def __init__(self, environment: Environment) -> None:
        self._clock = environment.clock
        self._lifetime_seconds = environment.identity.timing.max_request_gap_seconds
        self._expiries: dict[int, float] = {}

    def add_proposer(self, proposer: int) -> None:
        self._expiries[proposer] = self._clock.now + self._lifetime_seconds

    def list_proposers(self) -> list[int]:
        """Return the oldest first."""
        now = self._clock.now
        self._expiries = {peer: time for peer, time in self._expiries.items() if now < time}
        return list(self._expiries)
