"""Limits background transfers to a share of the link, without knowing the link's rate.

Each transfer is followed by a pause in proportion to its duration. So repair slows down by itself
on a slow or busy link, and when its sources are overloaded. A short transfer consists of round
trips, in which the link is idle, so the size of a transfer also limits its pause.
"""

import math

from tallynet.protocol.environment.environment import Environment

TRANSFER_BYTES = 16_000  # about this much of the labels is requested at a time
TRANSFER_TIME_PERCENT = 25
MIN_POLL_INTERVAL_SECONDS = 0.02
POLL_INTERVAL_FRACTION = 0.25  # of the transfer's age, which it overstates by at most that much


class RepairBudget:
    def __init__(self, environment: Environment) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._start_time = math.inf  # of the transfer in progress
        self._progress_time = -math.inf
        self._resume_time = self._clock.now

    @property
    def is_transfer_overdue(self) -> bool:
        time = max(self._start_time, self._progress_time)
        return self._clock.now > time + self._timing.demand_lease_seconds

    def record_progress(self) -> None:
        """Restart the timeout of the transfer."""
        self._progress_time = self._clock.now

    def check_pause(self) -> bool:
        """Return whether the pause has ended. If not, schedule a check for its end."""
        return self._clock.check_deadline(self._resume_time)

    def continue_transfer(self) -> None:
        """Begin a transfer unless one is in progress, and schedule a check of its result."""
        now = self._clock.now
        self._start_time = min(self._start_time, now)
        interval = POLL_INTERVAL_FRACTION * (now - self._start_time)
        self._clock.schedule_check(now + max(MIN_POLL_INTERVAL_SECONDS, interval))
        self._clock.schedule_tick()

    def end_transfer(self, link_seconds: float = math.inf) -> None:
        """The transfer has used the link for at most `link_seconds`."""
        now = self._clock.now
        duration = now - min(self._start_time, now)
        busy_seconds = min(duration, link_seconds)
        pause = busy_seconds * (100 / TRANSFER_TIME_PERCENT - 1)
        self._start_time = math.inf
        self._resume_time = now + min(pause, self._timing.max_retry_delay_seconds)
        self._clock.schedule_check(self._resume_time)
