"""Time, as components see it.

Components have no timers of their own. Each has a `check_timeouts` method that looks at its state
and does what is due; the peer calls all of them at the earliest requested time. That takes up to a
millisecond, so the few steps that every round waits for use `call_at` instead.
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

    def call_at(self, time: float, callback: Callable[[], None]) -> None:
        """Call `callback` in a later event, without a check. Its attempt may have ended by then."""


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
        self.deadline = self._check_time = now  # `deadline` also covers `_calls`
        self._calls: list[tuple[float, Callable[[], None]]] = []
        self._tick_interval_seconds = tick_interval_seconds

    def advance_time(self, now: float) -> None:
        self.now = now

    def read_unix_time(self) -> float:
        return max(0.0, self.now if self._read_unix_time is None else self._read_unix_time())

    def begin_check(self) -> float:
        """Return by how many seconds the check is late."""
        check_time, self._check_time = self._check_time, math.inf
        self._update_deadline()
        return max(0.0, self.now - check_time)

    def run_due_calls(self) -> bool:
        """Return whether they were the only reason for this event."""
        callbacks = [callback for time, callback in self._calls if time <= self.now]
        if not callbacks:
            return False
        self._calls = [call for call in self._calls if call[0] > self.now]
        self._update_deadline()
        for callback in callbacks:
            callback()
        return self.now < self._check_time

    def call_at(self, time: float, callback: Callable[[], None]) -> None:
        self._calls.append((time, callback))
        self.deadline = min(self.deadline, max(time, self.now))

    def schedule_check(self, time: float) -> None:
        if time < self._check_time:
            self._check_time = min(self._check_time, max(time, self.now))  # a past time is no lag
            self.deadline = min(self.deadline, self._check_time)

    def schedule_tick(self) -> None:
        self.schedule_check(self.now + self._tick_interval_seconds)

    def check_deadline(self, time: float) -> bool:
        if self.now >= time:
            return True
        self.schedule_check(time)
        return False

    def _update_deadline(self) -> None:
        self.deadline = min([self._check_time, *(time for time, _ in self._calls)])
