"""Lets a cell's first leader candidates notice by themselves that all earlier ones are gone.

Otherwise each would wait to be addressed, and after a silent mass dropout those timeouts add up.
A leader pings its holders during a round, so a candidate that hears it sends nothing.
"""

import itertools
import math
from collections.abc import Iterable

from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment

# A loss of 30% of the peers takes this many candidates in one cell of 1,400.
WATCHING_CANDIDATE_COUNT = 6


class PredecessorWatch:
    def __init__(
        self, environment: Environment, detector: FailureDetector, candidates: Iterable[int]
    ) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._detector = detector
        index = environment.identity.index
        first = list(itertools.islice(candidates, WATCHING_CANDIDATE_COUNT))
        self._predecessors = first[: first.index(index)] if index in first else []
        self._start_time = math.inf

    def check_predecessors(self) -> bool:
        """Return whether all are silent and suspected. Call it on every tick of a round."""
        if not self._predecessors:
            return False
        detector, now = self._detector, self._clock.now
        self._clock.schedule_tick()
        self._start_time = min(self._start_time, now)
        limit = now - self._timing.compute_ping_interval(now - self._start_time)
        if limit < self._start_time or any(
            detector.was_heard_since(peer, limit) for peer in self._predecessors
        ):
            return False
        detector.ping_predecessors(self._predecessors)
        return detector.find_unsuspected(self._predecessors) is None
