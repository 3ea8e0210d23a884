"""Lets a cell's first leader candidates notice by themselves that all earlier ones are gone.

Otherwise each would wait to be addressed, and after a silent mass dropout those timeouts add up.
A leader pings its holders during a round, so a candidate that hears it sends nothing. Only the
*standby*, which follows the one present predecessor, probes that one until the proposal arrives.
"""

import itertools
import math
from collections.abc import Iterable

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment

# A loss of 30% of the peers takes this many candidates in one cell of 1,400.
WATCHING_CANDIDATE_COUNT = 6


class PredecessorWatch:
    def __init__(self, environment: Environment, detector: FailureDetector) -> None:
        self._clock = environment.clock
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._start_time = math.inf
        self._vote_count, self._vote_time = 0, math.inf  # when the last of them arrived

    def check_predecessors(
        self, candidates: Iterable[int], absent: PeerSet, vote_count: int
    ) -> bool:
        """Return whether all are overdue. Call it on every tick until the proposal arrives."""
        first = list(itertools.islice(candidates, WATCHING_CANDIDATE_COUNT))
        if self._index not in first[1:]:
            return False
        predecessors = first[: first.index(self._index)]
        detector, now = self._detector, self._clock.now
        self._clock.schedule_tick()
        self._start_time = min(self._start_time, now)
        if vote_count != self._vote_count:
            self._vote_count, self._vote_time = vote_count, now
        if detector.has_outage and not sum(map(detector.watch_peer, predecessors)):
            return True
        present = [peer for peer in predecessors if peer not in absent]
        if len(present) == 1:
            return not detector.probe_peer(present[0], self._vote_time)
        limit = now - self._timing.compute_ping_interval(now - self._start_time)
        if limit < self._start_time or any(
            detector.was_heard_since(peer, limit) for peer in predecessors
        ):
            return False
        return len(detector.probe_peers(predecessors, now)) == len(predecessors)
