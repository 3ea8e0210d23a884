"""Chooses the ballots of one log, and delays them so that one of two duelling leaders finishes."""

import math

from tallynet.consensus.messages import Ballot
from tallynet.protocol.context import Context

# A competing leader needs time to send the labels to every peer: 12 s or more on a thin link.
MAX_BACKOFF_SECONDS = 45.0


class Ballots:
    def __init__(self, context: Context) -> None:
        self.start_time = -math.inf  # the earliest for the next ballot
        self._context = context
        self._highest_counter = 0
        self._backoff = context.timing.retry_delay_seconds

    def create_ballot(self, promised: Ballot) -> Ballot:
        """Return a ballot above `promised`, and above each one that has preempted this process."""
        context = self._context
        self._highest_counter = max(self._highest_counter, promised.counter) + 1
        self.start_time = context.now + context.timing.poll_interval_seconds
        return Ballot(self._highest_counter, context.index, context.nonce)

    def delay_ballot(self) -> None:
        self.start_time = self._context.now + self._context.random.uniform(0, self._backoff)

    def handle_preemption(self, higher_ballot: Ballot) -> None:
        # The competing leader starts up to one ballot per poll interval while this process waits.
        margin = math.ceil(self._backoff / self._context.timing.poll_interval_seconds) + 1
        self._highest_counter = higher_ballot.counter + margin
        self.delay_ballot()
        self._backoff = min(2 * self._backoff, MAX_BACKOFF_SECONDS)

    def reset_backoff(self) -> None:
        self._backoff = self._context.timing.retry_delay_seconds
