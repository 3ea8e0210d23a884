"""Decides whether this peer takes a leader's role for which others address it."""

import math
from collections.abc import Iterable

from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark


class RoleRequests:
    def __init__(self, environment: Environment, detector: FailureDetector) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self.is_first_reachable = False
        self._check_time = -math.inf  # when that was last determined
        self._last_time, self._duration = -math.inf, 0.0  # of the current series of requests

    def add_request(self, candidates: Iterable[int]) -> None:
        """Record a message whose sender suspects every candidate before this peer."""
        # The clock of the sender can be slower, so a series outlasts a longer gap than a role does.
        if self._clock.now >= self._last_time + 2 * self._timing.max_request_gap_seconds:
            self._duration = 0.0
        elif not self.is_first_reachable:  # otherwise they say nothing about a predecessor
            gap = self._clock.now - self._last_time
            self._duration += min(gap, self._timing.max_retry_delay_seconds)
        self._last_time = self._clock.now
        if not self.is_first_reachable:
            self._detector.ping_predecessors(candidates)

    def restart_delay(self) -> None:
        self._duration = 0.0

    def should_lead(self, candidates: Iterable[int]) -> bool:
        """A peer leads if it is the first reachable candidate, or if others keep asking it.

        In the second case it reaches a predecessor that they do not. Two leaders cost time only.
        """
        now = self._clock.now
        if self.is_first_reachable:  # a brief suspicion must not restart the delay
            duration = min(self._duration, self._timing.takeover_delay_seconds)
            self._duration = max(0.0, duration - (now - self._check_time))
        self._check_time = now
        self.is_first_reachable = self._detector.select_peer(candidates) == self._index
        if self.is_first_reachable:
            return True
        if (
            is_needed := self._is_current()
            and self._duration >= self._timing.takeover_delay_seconds
        ):
            self._outbox.count_mark(Mark.BACKUP_LEADS)
        return is_needed

    def _is_current(self) -> bool:
        return self._clock.now < self._last_time + self._timing.max_request_gap_seconds
