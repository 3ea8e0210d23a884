"""Chooses the ballots of one log, and delays them so that one of two duelling leaders finishes."""

import math
from random import Random

from tallynet.consensus.messages import Ballot
from tallynet.protocol.environment.environment import Environment

# A competing leader needs time to send the labels to every peer: 12 s or more on a slow link.
MAX_BACKOFF_SECONDS = 45.0


class Ballots:
    def __init__(
        self, environment: Environment, random: Random, first_backoff_seconds: float
    ) -> None:
        self._clock = environment.clock
        self._index = environment.identity.index
        self._nonce = environment.identity.nonce
        self._timing = environment.identity.timing
        self._random = random
        self.start_time = -math.inf  # the earliest for the next ballot
        self._highest_counter = 0
        self._backoff = self._first_backoff = first_backoff_seconds
        self._competitors: set[int] = set()  # the peers that have preempted this process
        self._higher_ballot: Ballot | None = None  # from a preemption until the next own ballot
        self._awaited_peers: set[int] = set()  # those that have extended the current backoff

    def create_ballot(self, promised: Ballot) -> Ballot:
        """Return a ballot above `promised`, and above each one that has preempted this process."""
        self._highest_counter = max(self._highest_counter, promised.counter) + 1
        self._higher_ballot = None
        self.delay_poll()
        return Ballot(self._highest_counter, self._index, self._nonce)

    def continue_after(self, earlier: "Ballots") -> None:
        """Create only ballots above those of `earlier`, an object of this process and height."""
        self._highest_counter = max(self._highest_counter, earlier._highest_counter)

    def delay_poll(self) -> None:
        self.start_time = self._clock.now + self._timing.poll_interval_seconds

    def delay_ballot(self) -> None:
        self.start_time = self._clock.now + self._random.uniform(0, self._backoff)

    def handle_preemption(self, higher_ballot: Ballot, phase_seconds: float = 0.0) -> None:
        """In a duel, the competitor first gets time for two phases as long as the preempted one.

        One preemption shows no duel: the phase may have spanned a partition, whose other side has
        left a higher ballot behind.
        """
        min_delay = min(2 * phase_seconds, MAX_BACKOFF_SECONDS) if self._competitors else 0.0
        # The competing leader starts up to one ballot per poll interval while this process waits.
        margin = math.ceil((min_delay + self._backoff) / self._timing.poll_interval_seconds) + 1
        self._highest_counter = higher_ballot.counter + margin
        self.delay_ballot()
        self.start_time += min_delay
        self._backoff = min(2 * self._backoff, MAX_BACKOFF_SECONDS)
        self._competitors.add(higher_ballot.peer)
        self._higher_ballot = higher_ballot
        self._awaited_peers.clear()

    def extend_backoff(self, promised: Ballot) -> None:
        """Give `promised` time for phase 2: the random delays of many competitors leave no gap.

        Each peer extends a backoff only once, so one whose ballots all fail blocks no other.
        """
        now = self._clock.now
        if self._higher_ballot is None or len(self._competitors) < 2 or now >= self.start_time:
            return
        if promised >= self._higher_ballot and promised.peer not in self._awaited_peers:
            self._awaited_peers.add(promised.peer)
            self.start_time = max(self.start_time, now + self._backoff)

    def reset_backoff(self) -> None:
        self._backoff = self._first_backoff
