"""Derives the hedge timeout from this peer's recent round trips."""

import statistics
from collections import deque

from tallynet.protocol.environment.timing import Timing

SAMPLE_COUNT = 7
# The other peer may be farther away than most, and its reply may wait in a queue.
ROUND_TRIP_MULTIPLE = 3
# TCP repeats a lost segment after at least this long, and one loss should not cause a hedge.
RETRANSMISSION_SECONDS = 0.2


class RoundTrips:
    """The median ignores samples that include a handshake, and follows a lasting overload."""

    def __init__(self, timing: Timing) -> None:
        self.hedge_timeout_seconds = timing.initial_hedge_timeout_seconds
        self._max_seconds = timing.ping_timeout_seconds
        self._samples: deque[float] = deque(maxlen=SAMPLE_COUNT)

    def add_sample(self, seconds: float) -> None:
        self._samples.append(seconds)
        timeout = ROUND_TRIP_MULTIPLE * statistics.median(self._samples) + RETRANSMISSION_SECONDS
        self.hedge_timeout_seconds = min(timeout, self._max_seconds)
