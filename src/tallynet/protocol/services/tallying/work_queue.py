"""Runs long computations in bounded steps, between the peer's other events.

Small work runs at once, inside the event that submits it. The rest continues in the following
checks. Work for the open round goes first; other work takes at most about half of the time.
In a network with phones, long calls go to the gateway's workers while those are idle.
"""

import math
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.interface import Job
from tallynet.tally.steps import Call, Calls, Steps

# No further step starts after this much estimated CPU time, until the next check. One iteration of
# the event loop can have many events, but has only one check.
EVENT_BUDGET_SECONDS = 0.01
# Phones can keep an event loop so busy that checks are rare, and counting would fall behind their
# votes. So there, waiting work gets this fraction of the time since the last check, up to a limit.
BUSY_BUDGET_FRACTION, MAX_BUSY_BUDGET_SECONDS = 1 / 3, 0.1
RESUME_DELAY_SECONDS = 0.001
REMOTE_CALL_SECONDS = 0.001  # for copying its arguments and its result


class WorkGroup:
    """Computations that run one after the other. Groups of equal urgency take turns."""

    def __init__(self, queue: "WorkQueue", is_urgent: Callable[[], bool]) -> None:
        self.is_urgent = is_urgent
        self.pending: deque[Steps[None]] = deque()
        self.is_suspended = False  # until one of its calls returns from another process
        self._queue = queue

    @property
    def is_runnable(self) -> bool:
        return bool(self.pending) and not self.is_suspended

    def submit_steps(self, steps: Steps[None]) -> None:
        self.pending.append(steps)
        self._queue.add_group(self)

    def record_progress(self) -> None:
        """Call it for new work or a new input, and not for a repeated transfer."""
        if self.is_urgent():
            self._queue.on_urgent_progress()

    def cancel_steps(self) -> None:
        self.pending, self.is_suspended = deque(), False


WorkGroupFactory = Callable[[int], WorkGroup]  # takes a round number


class WorkQueue:
    def __init__(
        self,
        clock: Clock,
        submit_job: Callable[[Job, Callable[[Any], None]], None] = lambda *_: None,
        uses_jobs: Callable[[], bool] = lambda: False,
        on_urgent_progress: Callable[[], None] = lambda: None,
    ) -> None:
        self.on_urgent_progress = on_urgent_progress
        self._clock = clock
        self._submit_job = submit_job
        self._uses_jobs = uses_jobs
        self._groups: dict[WorkGroup, bool] = {}  # whether each must wait for the next check
        self._is_running = False
        self._spent_seconds = 0.0  # since the last check
        self._budget_seconds = EVENT_BUDGET_SECONDS
        self._check_time = clock.now
        self._background_time = -math.inf  # the earliest for a group that is not urgent

    def add_group(self, group: WorkGroup) -> None:
        self._groups.setdefault(group, False)
        if not self._is_running:
            self._run_steps()

    def check_timeouts(self) -> None:
        elapsed_seconds, self._check_time = self._clock.now - self._check_time, self._clock.now
        self._spent_seconds, self._budget_seconds = 0.0, EVENT_BUDGET_SECONDS
        if self._groups:
            if self._uses_jobs():
                seconds = min(BUSY_BUDGET_FRACTION * elapsed_seconds, MAX_BUSY_BUDGET_SECONDS)
                self._budget_seconds = max(seconds, EVENT_BUDGET_SECONDS)
            is_paused = self._clock.now < self._background_time
            self._groups = {group: is_paused and not group.is_urgent() for group in self._groups}
            self._run_steps()

    def _run_steps(self) -> None:
        self._is_running = True
        try:
            while self._spent_seconds < self._budget_seconds and (group := self._select_group()):
                self._run_step(group)
        finally:
            self._is_running = False
        self._groups = {group: True for group in self._groups if group.is_runnable}
        if self._groups:
            now = self._clock.now
            self._background_time = max(self._background_time, now + 2 * self._spent_seconds)
            is_urgent = any(group.is_urgent() for group in self._groups)
            time = now + RESUME_DELAY_SECONDS
            self._clock.schedule_check(time if is_urgent else max(time, self._background_time))

    def _select_group(self) -> WorkGroup | None:
        groups = [group for group, waits in self._groups.items() if group.is_runnable and not waits]
        return max(groups, key=lambda group: group.is_urgent(), default=None)

    def _run_step(self, group: WorkGroup) -> None:
        pending = group.pending  # the step may cancel its own group
        if (nanoseconds := next(pending[0], None)) is None:
            pending.popleft()
        elif isinstance(nanoseconds, Calls):
            if pending is group.pending:
                self._handle_calls(group, nanoseconds)
        else:
            self._spent_seconds += nanoseconds / 1e9
        self._groups[group] = self._groups.pop(group)

    def _handle_calls(self, group: WorkGroup, calls: Calls) -> None:
        group.is_suspended, calls.is_offered = calls.is_offered, True
        if not group.is_suspended and self._uses_jobs():
            for call in calls.items:
                call.is_remote = True
                job = Job(call.function, (), call.arguments, is_optional=True)
                self._submit_job(job, partial(self._handle_result, group, call))
                self._spent_seconds += REMOTE_CALL_SECONDS

    def _handle_result(self, group: WorkGroup, call: Call, result: object) -> None:
        call.is_remote, call.result, group.is_suspended = False, result, False
        self.add_group(group)
