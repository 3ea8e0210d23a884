"""Virtual time."""

import heapq
import itertools
from collections.abc import Callable
from typing import Any, TypeVarTuple

_Arguments = TypeVarTuple("_Arguments")


class Scheduler:
    """Runs callbacks in order of time, and those of equal time in order of scheduling."""

    def __init__(self) -> None:
        self.now = 0.0
        self.event_count = 0
        self._events: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []
        self._sequence = itertools.count()

    def call_later(
        self, delay: float, callback: Callable[[*_Arguments], object], *arguments: *_Arguments
    ) -> None:
        heapq.heappush(self._events, (self.now + delay, next(self._sequence), callback, arguments))

    def advance_time(self, seconds: float) -> None:
        end_time, events = self.now + seconds, self._events
        while events and events[0][0] <= end_time:
            self.now, _, callback, arguments = heapq.heappop(events)
            self.event_count += 1
            callback(*arguments)
        self.now = end_time


class Clock:
    """The local time of one process, which has its own origin and rate, and can jump."""

    def __init__(self, scheduler: Scheduler, start_time: float, rate: float) -> None:
        self._scheduler = scheduler
        self.rate = rate
        self.offset = start_time - rate * scheduler.now

    def read_time(self) -> float:
        return self.offset + self.rate * self._scheduler.now
