"""Decides whether this peer takes a leader's role for which others address it."""

import math
from collections.abc import Iterable

from tallynet.protocol.context import Context
from tallynet.protocol.marks import Mark


class RoleRequests:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._is_first_reachable = False
        self._first_time = self._last_time = -math.inf  # of the current series of requests

    def add_request(self, candidates: Iterable[int]) -> None:
        """Record a message whose sender suspects every candidate before this peer."""
        if not self._is_current():
            self._first_time = self._context.now
        self._last_time = self._context.now
        if not self._is_first_reachable:
            self._context.detector.ping_predecessors(candidates)

    def should_lead(self, candidates: Iterable[int]) -> bool:
        """A peer leads if it is the first reachable candidate, or if others keep asking it.

        In the second case it reaches a predecessor that they do not. Two leaders cost time only.
        """
        context = self._context
        self._is_first_reachable = context.detector.select_peer(candidates) == context.index
        if self._is_first_reachable:
            self._first_time = self._last_time  # these requests say nothing about a predecessor
            return True
        duration = self._last_time - self._first_time
        if is_needed := self._is_current() and duration >= context.timing.takeover_delay_seconds:
            context.count_mark(Mark.BACKUP_LEADS)
        return is_needed

    def _is_current(self) -> bool:
        return (
            self._context.now < self._last_time + 1.5 * self._context.timing.max_retry_delay_seconds
        )
