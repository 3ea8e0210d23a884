"""Time, as components see it.

Components have no timers of their own. Each has a `check_timeouts` method that looks at its state
and does what is due; the peer calls all of them at the earliest requested time.
"""

import math
from collections.abc import Callable
from typing import Protocol


class Clock(Protocol):
    @property
    def now(self) -> float:
        """The time of the event that is being handled, in seconds."""

    def read_unix_time(self) -> float:
        """Return the time of day, which can be wrong and so never affects a result."""

    def schedule_check(self, time: float) -> None:
        """Have `check_timeouts` called at `time` or earlier."""

    def schedule_tick(self) -> None:
        """Have `check_timeouts` called within one tick interval."""

    def check_deadline(self, time: float) -> bool:
        """Return whether `time` has come. If not, schedule a check for it."""


class PeerClock:
    """The `Clock`, with the methods that only `Peer` and its `ClientRequests` call."""

    def __init__(
        self,
        now: float,
        tick_interval_seconds: float,
        read_unix_time: Callable[[], float] | None = None,
    ) -> None:
        """Without `read_unix_time`, as in a simulation, the time of day is `now`."""
        self._read_unix_time = read_unix_time
        self.now = now
        self.deadline = now
        self._tick_interval_seconds = tick_interval_seconds

    def advance_time(self, now: float) -> None:
        self.now = now

    def read_unix_time(self) -> float:
        return max(0.0, self.now if self._read_unix_time is None else self._read_unix_time())

    def begin_check(self) -> float:
        """Return by how many seconds the check is late."""
        deadline, self.deadline = self.deadline, math.inf
        return max(0.0, self.now - deadline)

    def schedule_check(self, time: float) -> None:
        if time < self.deadline:
            self.deadline = min(self.deadline, max(time, self.now))  # a past time is no lag

    def schedule_tick(self) -> None:
        self.schedule_check(self.now + self._tick_interval_seconds)

    def check_deadline(self, time: float) -> bool:
        if self.now >= time:
            return True
        self.schedule_check(time)
        return False
