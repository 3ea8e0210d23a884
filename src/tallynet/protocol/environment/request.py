"""One request: whom it goes to, when it is repeated or hedged, and how it ends.

Its owner offers the candidates on every tick, and sends to the peers that are returned. So a lost
message, a restarted receiver and a new candidate are the same case.

A request for a value makes *passes* over its sources. A pass fails once each source has answered
without the value, or is suspected. The next pass asks them again, after a growing pause. A source
that returns is asked at once.

Silence proves nothing. A peer that reaches few others sees the same silence as one whose sources
are gone. So its own suspicions never excuse a source. Only knowledge from elsewhere does: a
decision, the proposer's poll, or the registry.
"""

import enum
import math
from collections.abc import Callable, Hashable, Iterable, Iterator

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.retries import Retries

# The first pass can fail for stale suspicions, so a second one follows at the same speed. Later
# ones wait for the retransmission timer after a few sources, since the value is probably lost.
UNPACED_PASS_COUNT = 2


class Outcome(enum.Enum):
    PENDING = enum.auto()
    FOUND = enum.auto()
    ABSENT = enum.auto()  # each available source has answered without the value
    INCONCLUSIVE = enum.auto()  # another peer, or a later pass, must repeat the search


def classify_failure(silent_sources: PeerSet | None, available: PeerSet) -> Outcome:
    """Return the outcome of a request, perhaps of another peer, that has not found its value.

    `silent_sources` is None until a pass has failed. `available` must not depend on the failure
    detector of the peer that has searched.
    """
    if silent_sources is None:
        return Outcome.PENDING
    return Outcome.INCONCLUSIVE if silent_sources & available else Outcome.ABSENT


class Request(Retries):
    def __init__(self, detector: FailureDetector) -> None:
        environment = detector.environment
        super().__init__(environment.clock, environment.identity.timing, detector.get_session)
        self._detector = detector
        self.is_found = False
        self.is_waiting = False  # for some source, as of the last selection
        self.answered = NO_PEERS  # the sources that this pass does not ask again
        self.failure_count = 0  # of the passes
        self.silent_sources: PeerSet | None = None  # set by a failed pass: those without a denial
        self._deniers = NO_PEERS  # of all passes
        self._pass_index = 0
        self._restart_time = math.inf  # finite after this pass has failed
        self._request_times: dict[int, float] = {}  # by source: when it was first asked
        self.renew_demand()

    @property
    def is_expired(self) -> bool:
        return self._clock.now > self._expiry

    def renew_demand(self) -> None:
        """Postpone the deadline, after which the owner of a request for others drops it."""
        self._expiry = self._clock.now + self._timing.demand_lease_seconds

    def get_outcome(self, available: PeerSet) -> Outcome:
        return Outcome.FOUND if self.is_found else classify_failure(self.silent_sources, available)

    def select_recipient(
        self,
        candidates: Iterable[int],
        key: Hashable = None,
        first_delay: float | None = None,
        wait_start: float | None = None,
    ) -> int | None:
        """Return the first reachable candidate that has not answered, if a message to it is due.

        With `wait_start`, the request is hedged: it also passes over the overdue candidates.
        """
        peer = self.select_source(
            candidates, lambda peers: self._detector.select_peer(peers, wait_start)
        )
        return peer if peer is not None and self.is_due(peer, key, first_delay) else None

    def select_source(
        self, candidates: Iterable[int], select: Callable[[Iterable[int]], int | None]
    ) -> int | None:
        """Let `select` choose among the candidates that have not answered. None fails the pass."""
        visited: list[int] = []
        peer = select(self._iterate_sources(candidates, visited))
        self.is_waiting = peer is not None
        if peer is None:
            self._fail_pass(visited)
        return peer

    def is_due(self, peer: int, key: Hashable = None, first_delay: float | None = None) -> bool:
        """Return whether to send to `peer` now. A new `key` stands for a changed message."""
        step = (self._pass_index, len(self.answered))
        is_paced = self._pass_index >= UNPACED_PASS_COUNT
        return self.should_transmit((key, None if is_paced else step), peer, first_delay)

    def select_recipients(
        self, sources: Iterable[int], first_delay: float | None = None, count: float = math.inf
    ) -> list[int]:
        """Await the answers of `count` reachable sources, and of another one for each late one.

        Return those to which a message is due. `first_delay` grows for a source on a slow link.
        """
        detector, recipients, visited = self._detector, [], list[int]()
        self.is_waiting = False
        for peer in self._iterate_sources(sources, visited):
            if not detector.watch_peer(peer):
                continue
            self.is_waiting, link_delay = True, detector.delays.get_delay(peer)
            delay = None if first_delay is None else first_delay + link_delay
            if self.should_transmit(peer, peer, delay):
                recipients.append(peer)
            if count < math.inf:
                time = self._request_times.setdefault(peer, self._clock.now) + link_delay
                count -= not self._clock.check_deadline(time + detector.hedge_timeout_seconds)
                if count <= 0:
                    break
        if not self.is_waiting:
            self._fail_pass(visited)
        return recipients

    def handle_answer(self, peer: int) -> None:
        """Do not ask `peer` again in this pass."""
        self.answered |= PeerSet(1 << peer)

    def handle_denial(self, peer: int) -> None:
        """Like `handle_answer`, and `peer` has shown that it has no more of the value."""
        self.handle_answer(peer)
        self._deniers |= PeerSet(1 << peer)

    def finish(self) -> None:
        self.is_found, self.is_waiting, self.silent_sources = True, False, None

    def _iterate_sources(self, sources: Iterable[int], visited: list[int]) -> Iterator[int]:
        """Yield those that this pass has yet to hear, and append each source to `visited`."""
        if self._clock.now >= self._restart_time:
            self.answered, self._restart_time, self._request_times = NO_PEERS, math.inf, {}
            self._pass_index += 1
        for peer in sources:
            visited.append(peer)
            if peer not in self.answered:
                yield peer

    def _fail_pass(self, sources: Iterable[int]) -> None:
        self.silent_sources = PeerSet.from_indices(sources) - self._deniers
        if self._restart_time == math.inf:
            timing = self._timing
            pause = timing.retry_delay_seconds * (1 + self.failure_count)
            self._restart_time = self._clock.now + min(pause, timing.max_retry_delay_seconds)
            self.failure_count += 1
        self._clock.schedule_tick()
