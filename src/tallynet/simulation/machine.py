"""The cores that processes run on, and the CPU time of the runtime, which is not simulated."""

import heapq
import itertools
import math
from collections.abc import Callable
from typing import NamedTuple

from tallynet.simulation.scheduler import Scheduler

# `benchmarks/runtime_costs.py` measures these on real processes; see
# journal/decisions/sizing-model.md.
STEP_SECONDS = 305e-6  # one wake-up of the event loop
FRAME_SECONDS = 45e-6  # for the sender, and again for the receiver
COMMIT_SECONDS = 970e-6
HANDSHAKE_SECONDS = 2.9e-3  # for each side
CACHE_REFILL_SECONDS = 630e-6  # the run time that cold caches double
HTTP_REQUEST_SECONDS = 1.3e-3  # from a profile of the request for labels


def compute_step_seconds(protocol_seconds: float, frame_count: int, handshake_count: int) -> float:
    """`protocol_seconds` is measured in the simulator, whose peers keep their code in the cache.

    A real process wakes on cold caches, and its misses grow as the square root of its run time.
    """
    refill_seconds = math.sqrt(protocol_seconds * CACHE_REFILL_SECONDS)
    runtime_seconds = frame_count * FRAME_SECONDS + handshake_count * HANDSHAKE_SECONDS
    return protocol_seconds + refill_seconds + runtime_seconds + STEP_SECONDS


class MachineClass(NamedTuple):
    core_count: int = 1
    cpu_scale: float = 1.0  # multiplies every CPU time on it


class Machine:
    """All runnable jobs share the cores equally, as under the Linux scheduler."""

    def __init__(self, scheduler: Scheduler, machine_class: MachineClass) -> None:
        self._core_count, self.cpu_scale = machine_class
        self._scheduler = scheduler
        # The CPU time that a job would have had if it had been runnable from the start.
        self._service_seconds = self._update_time = 0.0
        self._jobs: list[tuple[float, int, Callable[[], object]]] = []  # by their final service
        self._sequence = itertools.count()
        self._timer_number = 0

    def run_job(self, cpu_seconds: float, on_done: Callable[[], object]) -> None:
        self._update_service()
        job = (self._service_seconds + cpu_seconds, next(self._sequence), on_done)
        heapq.heappush(self._jobs, job)
        self._restart_timer()

    def _compute_slowdown(self) -> float:
        return max(1, len(self._jobs) / self._core_count)

    def _update_service(self) -> None:
        now = self._scheduler.now
        self._service_seconds += (now - self._update_time) / self._compute_slowdown()
        self._update_time = now

    def _restart_timer(self) -> None:
        self._timer_number += 1
        if self._jobs:
            delay = max(0, self._jobs[0][0] - self._service_seconds) * self._compute_slowdown()
            self._scheduler.call_later(delay, self._finish_job, self._timer_number)

    def _finish_job(self, timer_number: int) -> None:
        if timer_number == self._timer_number:
            self._update_service()
            _, _, on_done = heapq.heappop(self._jobs)
            self._restart_timer()
            on_done()
