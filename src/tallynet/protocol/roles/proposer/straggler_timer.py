"""The straggler timeout of an attempt, across checkpoints and proposers.

It uses no other peer's clock, and so never ends early: a successor counts from when it heard that
the round has enough votes, and a process that did not hear that counts from its own start.
"""

import math

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment


class StragglerTimer:
    def __init__(self, environment: Environment, detector: FailureDetector, epoch: Epoch) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._delays = detector.delays
        self._timeout_seconds = epoch.settings.straggler_timeout_seconds
        self._earlier_seconds = epoch.earlier_straggler_seconds
        self._start_time = math.inf  # at this height
        self._own_start_time = math.inf  # of this peer's wait as the proposer

    @property
    def age_seconds(self) -> float:
        return self._earlier_seconds + max(0.0, self._clock.now - self._start_time)

    @property
    def deadline(self) -> float:
        """A voter that has voted in time must first find the new proposer's or height's roles."""
        seconds = min(self._timeout_seconds, self._timing.outage_timeout_seconds)
        deadline = self._start_time - self._earlier_seconds + self._timeout_seconds
        # During an overload, a voter notices a broken connection that much later.
        return (
            max(deadline, self._own_start_time + seconds) + self._delays.compute_detection_delay()
        )

    @property
    def is_long_wait(self) -> bool:
        """Whether no burst of votes is under way, and a checkpoint would not delay the timeout."""
        timing = self._timing
        seconds = timing.abort_timeout_seconds + timing.outage_timeout_seconds
        has_time = self._clock.now + seconds < self.deadline
        return has_time and self.age_seconds >= timing.checkpoint_delay_seconds

    def record_announcement(self, delay_seconds: float = 0.0) -> None:
        """A proposer has announced enough votes, or a target that times out in `delay_seconds`."""
        self._start_time = min(self._start_time, self._clock.now + delay_seconds)

    def start_wait(self) -> None:
        self.record_announcement()
        self._own_start_time = min(self._own_start_time, self._clock.now)
