"""Keeps background transfers from delaying the labels of a decision, or the next votes."""

import math
from collections.abc import Callable

from tallynet.protocol.environment.environment import Environment

# A round whose votes arrive together ends within this time, and is latency-bound throughout.
BURST_SECONDS = 5.0
# Neither a busy link nor a series of such rounds holds back a transfer for longer.
MAX_YIELD_SECONDS = 30.0


class TransferGate:
    def __init__(
        self,
        environment: Environment,
        is_voting: Callable[[], bool],
        is_link_busy: Callable[[], bool],
    ) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._is_voting = is_voting
        self._is_link_busy = is_link_busy
        self._decision_time = -math.inf
        self._voting_time = math.inf  # when a call first found votes at this height
        self._busy_time = math.inf  # since when each call has found the link busy
        self._demand_time = self._call_time = -math.inf  # the first and the last of a run of calls

    def handle_decision(self) -> None:
        self._decision_time, self._voting_time = self._clock.now, math.inf

    def check_gate(self) -> bool:
        """Return whether a transfer may start. If not, schedule a check."""
        now = self._clock.now
        if now > self._call_time + BURST_SECONDS:
            self._demand_time, self._busy_time = now, math.inf
        self._call_time = now
        open_time = self._decision_time + self._timing.warm_up_delay_seconds
        if not self._clock.check_deadline(min(open_time, self._demand_time + MAX_YIELD_SECONDS)):
            return False
        self._busy_time = min(self._busy_time, now) if self._is_link_busy() else math.inf
        if self._is_voting():
            self._voting_time = min(self._voting_time, now)
        is_burst = self._voting_time <= now < self._voting_time + BURST_SECONDS
        yield_time = self._demand_time if is_burst else math.inf
        is_closed = any(t <= now < t + MAX_YIELD_SECONDS for t in (yield_time, self._busy_time))
        if is_closed:
            self._clock.schedule_tick()
        return not is_closed
