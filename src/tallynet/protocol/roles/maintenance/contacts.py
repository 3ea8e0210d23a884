"""Finds the network when no peer that this one has in its registry is left."""

import itertools
from collections.abc import Sequence

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment

CONTACTS_PER_STEP = 8


class ContactSearch:
    """Pings each contact that the registry lacks, in turn, until this peer is first ready.

    The answer has the contact's height, so this peer fetches the decisions that it has missed.
    """

    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        contacts: Sequence[int],
    ) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self._contact_count = len(contacts)
        self._contacts = itertools.cycle(contacts)
        self._delay = self._timing.retry_delay_seconds
        self._ping_time = self._clock.now + self._delay

    def check_timeouts(self, is_ready: bool) -> None:
        if is_ready:
            self._contact_count = 0
        if self._contact_count and self._clock.check_deadline(self._ping_time):
            candidates = itertools.islice(self._contacts, self._contact_count)
            unknown = filter(self._history.epoch.registry.is_unused_index, candidates)
            for contact in itertools.islice(unknown, CONTACTS_PER_STEP):
                self._detector.send_ping(contact)
            self._delay = min(2 * self._delay, self._timing.max_retry_delay_seconds)
            self._ping_time = self._clock.now + self._delay
            self._clock.schedule_check(self._ping_time)
