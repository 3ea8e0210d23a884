"""A request that repeats itself: it asks one source at a time for a value that most peers have."""

from collections.abc import Callable, Iterable

from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.base import Message


class Fetch(PendingRequest):
    def __init__(
        self,
        detector: FailureDetector,
        iterate_sources: Callable[[], Iterable[int]],
        build_message: Callable[[], Message],
        on_failure: Callable[[], None] = lambda: None,
    ) -> None:
        """`on_failure` is called on every tick after every source has refused or failed."""
        super().__init__(detector)
        self._outbox = detector.environment.outbox
        self._index = detector.environment.identity.index
        self._on_failure = on_failure
        self._iterate_candidates = iterate_sources
        self._build_message = build_message

    def handle_refusal(self, peer: int) -> None:
        self.handle_denial(peer)
        self.send_request()

    def send_request(self) -> None:
        if self.silent_sources is not None:
            self._on_failure()
        sources = (peer for peer in self._iterate_candidates() if peer != self._index)
        if (source := self.select_recipient(sources)) is not None:
            self._outbox.send_message(source, self._build_message())


class Fetches(dict[int, Fetch]):
    """The fetches in progress, by the number of their value. Each ends with its demand."""

    def demand_value(self, number: int, create_fetch: Callable[[], Fetch]) -> None:
        if number not in self:
            self[number] = create_fetch()
        self[number].renew_demand()
        self[number].send_request()

    def check_timeouts(self) -> None:
        for number, fetch in list(self.items()):
            if fetch.is_expired:
                del self[number]
            else:
                fetch.send_request()
