"""Limits background transfers to a share of the link, without knowing the link's rate.

Each transfer is followed by a pause in proportion to its duration. So repair slows down by itself
on a slow or busy link, and when its sources are overloaded. A short transfer consists of round
trips, in which the link is idle, so transfers grow until they last `TARGET_TRANSFER_SECONDS`.
Round trips can be longer than that, so the size of a transfer also limits its pause.
"""

import math

from tallynet.protocol.environment.environment import Environment

# The smallest transfer requests about this many bytes, or one fragment. A long repair scales it up.
TRANSFER_BYTES = 16_000
TRANSFER_TIME_PERCENT = 25
TARGET_TRANSFER_SECONDS = 1.0
MAX_TRANSFER_SCALE = 16
MIN_LINK_BYTES_PER_SECOND = 4_000  # 32 kbit/s
MIN_POLL_INTERVAL_SECONDS = 0.02
POLL_INTERVAL_SHARE = 0.25  # of the transfer's age, which it overstates by at most that much


class RepairBudget:
    def __init__(self, environment: Environment) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._start_time = math.inf  # of the transfer in progress
        self._progress_time = -math.inf
        self._resume_time = self._clock.now
        self.scale = 1.0  # the size of the next transfer, as a multiple of the smallest

    @property
    def is_transfer_stalled(self) -> bool:
        return self._clock.now > self._start_time + self._timing.max_retry_delay_seconds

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
        interval = POLL_INTERVAL_SHARE * (now - self._start_time)
        self._clock.schedule_check(now + max(MIN_POLL_INTERVAL_SECONDS, interval))
        self._clock.schedule_tick()

    def adjust_scale(self, is_full: bool) -> None:
        """Call it before `end_transfer`. Only a transfer that had the whole size can raise it."""
        duration = max(self._clock.now - self._start_time, MIN_POLL_INTERVAL_SECONDS)
        factor = min(TARGET_TRANSFER_SECONDS / duration, 2 if is_full else 1)
        self.scale = min(max(self.scale * factor, 1), MAX_TRANSFER_SCALE)

    def reset_scale(self) -> None:
        self.scale = 1.0

    def end_transfer(self, cpu_seconds: float = 0.0, max_bytes: float = math.inf) -> None:
        """`cpu_seconds` is work that the clock has not shown.

        The transfer has caused at most `max_bytes` of traffic on any link.
        """
        now = self._clock.now
        duration = now - min(self._start_time, now)
        busy_seconds = min(duration, max_bytes / MIN_LINK_BYTES_PER_SECOND) + cpu_seconds
        pause = busy_seconds * (100 / TRANSFER_TIME_PERCENT - 1)
        self._start_time = math.inf
        self._resume_time = now + min(pause, self._timing.max_retry_delay_seconds)
        self._clock.schedule_check(self._resume_time)
