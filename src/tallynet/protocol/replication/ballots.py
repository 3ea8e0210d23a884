"""Chooses the ballots of one log, and delays them so that one of two duelling leaders finishes."""

import math
from collections.abc import Callable
from random import Random

from tallynet.consensus.messages import Ballot
from tallynet.protocol.environment.environment import Environment


class Ballots:
    def __init__(
        self, environment: Environment, random: Random, get_first_backoff: Callable[[], float]
    ) -> None:
        self._clock = environment.clock
        self._index = environment.identity.index
        self._nonce = environment.identity.nonce
        self._timing = environment.identity.timing
        self._random = random
        self.start_time = -math.inf  # the earliest for the next ballot
        self._highest_counter = 0
        self._get_first_backoff = get_first_backoff
        self._backoff_factor = 1.0
        self._was_preempted = False

    @property
    def _backoff(self) -> float:
        seconds = self._backoff_factor * self._get_first_backoff()
        return min(seconds, self._timing.job_timeout_seconds)

    def create_ballot(self, promised: Ballot, step: int = 1) -> Ballot:
        """Return a ballot above `promised`, and above each one that has preempted this process.

        Its counter is a multiple of `step`.
        """
        self._highest_counter = (max(self._highest_counter, promised.counter) // step + 1) * step
        self.delay_poll()
        return Ballot(self._highest_counter, self._index, self._nonce)

    def continue_after(self, earlier: "Ballots") -> None:
        """Create only ballots above those of `earlier`, an object of this process and height."""
        self._highest_counter = max(self._highest_counter, earlier._highest_counter)

    def delay_poll(self) -> None:
        self.start_time = self._clock.now + self._timing.poll_interval_seconds

    def delay_ballot(self) -> None:
        self.start_time = self._clock.now + self._random.uniform(0, self._backoff)

    def handle_preemption(
        self, higher_ballot: Ballot, needs_backoff: bool, phase_seconds: float = 0.0
    ) -> None:
        """In a duel, the competitor first gets time for two phases as long as the preempted one.

        One preemption shows no duel: the other side of a partition leaves a higher ballot behind.
        The pre-vote finds a competitor that is at work, unless partial links hide it.
        """
        is_duel = self._was_preempted and needs_backoff
        min_delay = min(2 * phase_seconds, self._timing.job_timeout_seconds) if is_duel else 0.0
        # The competing leader starts up to one ballot per poll interval while this process waits.
        margin = math.ceil((min_delay + self._backoff) / self._timing.poll_interval_seconds) + 1
        self._highest_counter = higher_ballot.counter + margin
        self.start_time = self._clock.now
        if is_duel:
            self.delay_ballot()
            self.start_time += min_delay
        if self._backoff < self._timing.job_timeout_seconds:
            self._backoff_factor *= 2
        self._was_preempted = True

    def reset_backoff(self) -> None:
        self._backoff_factor = 1.0
