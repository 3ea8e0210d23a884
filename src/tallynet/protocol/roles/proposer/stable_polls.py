"""Measures for how long the proposer's polls have found about the same number of peers."""

import math

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.clock import Clock

# While the number of reachable peers grows by this share, a blocked attempt may yet recover.
RECOVERY_GROWTH_PERCENT = 2


class StablePolls:
    """It runs only while there is cause to end the height without a result."""

    def __init__(self, clock: Clock) -> None:
        self.start_time = math.inf
        self._clock = clock
        self._count = 0

    @property
    def is_running(self) -> bool:
        return self.start_time < math.inf

    def reset_timeout(self) -> None:
        self.start_time = math.inf

    def check_timeout(self, reachable: PeerSet, timeout: float) -> bool:
        """Return whether polls have found about `reachable` for `timeout` seconds."""
        has_grown = 100 * len(reachable) > (100 + RECOVERY_GROWTH_PERCENT) * self._count
        if has_grown or not self.is_running:
            self.start_time, self._count = self._clock.now, len(reachable)
        return self._clock.now >= self.start_time + timeout
