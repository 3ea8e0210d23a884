"""Looks for a value that most peers have, by asking one peer at a time."""

from collections.abc import Callable, Iterable

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.base import Message

# The first pass over the sources can fail for stale suspicions, so a second one follows.
UNPACED_PASS_COUNT = 2


class Fetch:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        iterate_sources: Callable[[], Iterable[int]],
        build_request: Callable[[], Message],
        on_failure: Callable[[], None] = lambda: None,
    ) -> None:
        """`on_failure` is called on every tick after every source has refused or failed."""
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._on_failure = on_failure
        self._iterate_sources = iterate_sources
        self._build_request = build_request
        self._retries = detector.create_retries()
        self._refused = {self._index}
        self._responders = {self._index}  # of all passes
        self.silent_sources: PeerSet | None = None  # set by a failure: those that never answered
        self.failure_count = 0
        self._resume_time = self._expiry = self._clock.now

    @property
    def is_expired(self) -> bool:
        return self._clock.now > self._expiry

    def renew_demand(self) -> None:
        self._expiry = self._clock.now + self._timing.demand_lease_seconds
        self.send_request()

    def handle_refusal(self, peer: int) -> None:
        self._refused.add(peer)
        self._responders.add(peer)
        self.send_request()

    def send_request(self) -> None:
        if self.silent_sources is not None:
            self._on_failure()
        if not self._clock.check_deadline(self._resume_time):
            return
        sources = (peer for peer in self._iterate_sources() if peer not in self._refused)
        if (source := self._detector.select_peer(sources)) is None:
            silent_sources = set(self._iterate_sources()) - self._responders
            self.silent_sources = PeerSet.from_indices(silent_sources)
            self.failure_count += 1
            self._refused = {self._index}
            self._resume_time = self._clock.now + self._timing.retry_delay_seconds
            self._clock.schedule_tick()
            return
        # A refusal moves on at once. Later passes are paced, since the value is probably lost.
        is_paced = self.failure_count >= UNPACED_PASS_COUNT
        key = None if is_paced else (self.failure_count, len(self._refused))
        if self._retries.should_transmit(key, source):
            self._outbox.send_message(source, self._build_request())


class Fetches(dict[int, Fetch]):
    """The fetches in progress, by the number of their value. Each ends with its demand."""

    def demand_value(self, number: int, create_fetch: Callable[[], Fetch]) -> None:
        if number not in self:
            self[number] = create_fetch()
        self[number].renew_demand()

    def check_timeouts(self) -> None:
        for number, fetch in list(self.items()):
            if fetch.is_expired:
                del self[number]
            else:
                fetch.send_request()
