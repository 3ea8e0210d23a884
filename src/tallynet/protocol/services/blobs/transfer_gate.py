"""Keeps background transfers from delaying the labels of a decision, or the next votes."""

import math
from collections.abc import Callable

from tallynet.protocol.environment.environment import Environment


class TransferGate:
    def __init__(self, environment: Environment, is_link_busy: Callable[[], bool]) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._is_link_busy = is_link_busy
        self._open_time = -math.inf
        self._busy_time = math.inf  # since when the open round has used the link

    def handle_decision(self) -> None:
        self._open_time = self._clock.now + self._timing.warm_up_delay_seconds

    def check_gate(self) -> bool:
        """Return whether a transfer may start. A round that never pauses does not starve it."""
        if not self._clock.check_deadline(self._open_time):
            return False
        if not self._is_link_busy():
            self._busy_time = math.inf
            return True
        self._busy_time = min(self._busy_time, self._clock.now)
        self._clock.schedule_tick()
        return self._clock.now >= self._busy_time + self._timing.max_retry_delay_seconds
