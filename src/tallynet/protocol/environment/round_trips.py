"""Derives the hedge timeout from this peer's recent round trips, and from its own lag."""

import math
import statistics
from collections import deque

from tallynet.protocol.environment.timing import Timing

SAMPLE_COUNT = 7
# The other peer may be farther away than most, and its reply may wait in a queue.
ROUND_TRIP_MULTIPLE = 3
# TCP repeats a lost segment after at least this long, and one loss should not cause a hedge.
RETRANSMISSION_SECONDS = 0.2
# If this process is late for its timers, its machine is short of CPU time, and others may be too.
# Hedges would add to that load. The median misses it: the load peaks for a second in each round.
LAG_MULTIPLE = 6
LAG_HALF_LIFE_SECONDS = 60


class RoundTrips:
    """The median ignores samples that include a handshake, and follows a lasting overload."""

    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._reply_seconds = timing.initial_hedge_timeout_seconds
        self._lag_seconds = 0.0  # a decaying maximum
        self._lag_time = -math.inf

    @property
    def hedge_timeout_seconds(self) -> float:
        return max(self._reply_seconds, LAG_MULTIPLE * self._lag_seconds)

    def add_sample(self, seconds: float) -> None:
        self._samples.append(seconds)
        timeout = ROUND_TRIP_MULTIPLE * statistics.median(self._samples) + RETRANSMISSION_SECONDS
        self._reply_seconds = min(timeout, self._timing.ping_timeout_seconds)

    def add_lag(self, seconds: float, now: float) -> None:
        """A lag of any length, such as a pause, raises the timeout at most to its initial value."""
        decay = 0.5 ** ((now - self._lag_time) / LAG_HALF_LIFE_SECONDS)
        seconds = min(seconds, self._timing.initial_hedge_timeout_seconds / LAG_MULTIPLE)
        self._lag_seconds, self._lag_time = max(seconds, self._lag_seconds * decay), now
