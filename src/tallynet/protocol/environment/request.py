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
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.detector import FailureDetector

# The first pass can fail for stale suspicions, so a second one follows at the same speed. Later
# ones wait for the retransmission timer after a few sources, since the value is probably lost.
UNPACED_PASS_COUNT = 2
# Under overload, suspicions come and go. A message that has changed its destination this often in a
# row then waits for its timer, so that its copies do not add to the load.
MAX_REDIRECTION_COUNT = 6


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


class _Transmission(NamedTuple):
    destination: tuple[int, int]  # the peer and its session
    repeat_time: float
    delay: float
    redirection_count: int


class PendingRequest:
    def __init__(self, detector: FailureDetector, keeps_denials: bool = True) -> None:
        """Without `keeps_denials`, a value is absent only if one pass hears that from all."""
        self._clock = detector.environment.clock
        self._timing = detector.environment.identity.timing
        self._detector = detector
        self._keeps_denials = keeps_denials
        self._transmissions: dict[Hashable, _Transmission] = {}
        self._is_found = False
        self.is_waiting = False  # for some source, as of the last selection
        self.answered = NO_PEERS  # the sources that this pass does not ask again
        self.failure_count = 0  # of the passes
        self.silent_sources: PeerSet | None = None  # set by a failed pass: those without a denial
        self.pass_start_time = self._clock.now
        self._deniers = NO_PEERS
        self._pass_index = 0
        self._restart_time = math.inf  # finite after this pass has failed
        self._request_times: dict[int, float] = {}  # by source: when this pass first asked it
        self._expiry = self._clock.now + self._timing.demand_lease_seconds

    @property
    def is_expired(self) -> bool:
        return self._clock.now > self._expiry

    def renew_demand(self) -> None:
        """Postpone the deadline, after which the owner of a request for others drops it."""
        self._expiry = self._clock.now + self._timing.demand_lease_seconds

    def get_outcome(self, available: PeerSet) -> Outcome:
        return Outcome.FOUND if self._is_found else classify_failure(self.silent_sources, available)

    # One recipient at a time

    def select_recipient(
        self, candidates: Iterable[int], key: Hashable = None, first_delay: float | None = None
    ) -> int | None:
        """Return the first reachable candidate that has not answered, if a message to it is due."""
        if (peer := self.select_source(candidates, self._detector.select_peer)) is None:
            return None
        if self._pass_index < UNPACED_PASS_COUNT:  # moving on after an answer is no redirection
            key = (key, len(self.answered))
        return peer if self.is_due(peer, key, first_delay) else None

    def select_source(
        self, candidates: Iterable[int], select: Callable[[Iterable[int]], int | None]
    ) -> int | None:
        """Let `select` choose among the candidates that have not answered, as to hedge.

        The pass fails if it returns None.
        """
        visited: list[int] = []
        peer = select(self._iterate_unanswered(candidates, visited))
        self.is_waiting = peer is not None
        if peer is None:
            self._fail_pass(visited)
        return peer

    # Several recipients at once

    def select_recipients(
        self,
        sources: Iterable[int],
        first_delay: float | None = None,
        count: float = math.inf,
        is_urgent: bool = True,
    ) -> list[int]:
        """Await the answers of `count` reachable sources, and of another one for each late one.

        Return those to which a message is due. `first_delay` grows for a source on a slow link.
        Unless the request `is_urgent`, a source is late only when its message is repeated.
        """
        detector, recipients = self._detector, []
        timeout = detector.hedge_timeout_seconds if is_urgent or not first_delay else first_delay
        for peer in self.await_sources(sources):
            link_delay = detector.delays.get_delay(peer)
            if self.is_due(peer, peer, None if first_delay is None else first_delay + link_delay):
                recipients.append(peer)
            if count < math.inf:
                time = self._request_times.setdefault(peer, self._clock.now) + link_delay
                count -= not self._clock.check_deadline(time + timeout)
                if count <= 0:
                    break
        return recipients

    def await_sources(self, sources: Iterable[int]) -> Iterator[int]:
        """Yield the reachable sources that have not answered. The pass fails if there is none."""
        visited: list[int] = []
        self.is_waiting = False
        for peer in self._iterate_unanswered(sources, visited):
            if self._detector.watch_peer(peer, is_optional=True):
                self.is_waiting = True
                yield peer
        if not self.is_waiting:
            self._fail_pass(visited)

    # Retransmission

    def is_due(self, peer: int, key: Hashable = None, first_delay: float | None = None) -> bool:
        """Return whether to send the message named `key` to `peer` now, with exponential backoff.

        It is sent at once if it is new, if `peer` differs from the last call, or if the
        connection has failed since.
        """
        destination = (peer, self._detector.get_session(peer))
        delay, count = first_delay or self._timing.retry_delay_seconds, 0
        if (entry := self._transmissions.get(key)) is not None:
            is_redirected = entry.destination != destination
            if is_redirected and entry.redirection_count < MAX_REDIRECTION_COUNT:
                count = entry.redirection_count + 1
            elif self._clock.now < entry.repeat_time:
                return False
            else:
                delay = max(delay, min(2 * entry.delay, self._timing.max_retry_delay_seconds))
                count = entry.redirection_count if is_redirected else 0
        self._transmissions[key] = _Transmission(destination, self._clock.now + delay, delay, count)
        return True

    def postpone_send(self, key: Hashable) -> None:
        """Restart the delay of `key`, because its transmission is making progress."""
        if (entry := self._transmissions.get(key)) is not None:
            self._transmissions[key] = entry._replace(repeat_time=self._clock.now + entry.delay)

    # Answers

    def handle_answer(self, peer: int) -> None:
        """Do not ask `peer` again in this pass."""
        self.answered |= PeerSet.from_index(peer)

    def handle_denial(self, peer: int) -> None:
        """Like `handle_answer`, and `peer` has shown that it has no more of the value."""
        self.handle_answer(peer)
        self._deniers |= PeerSet.from_index(peer)

    def handle_value(self) -> None:
        self._is_found, self.is_waiting, self.silent_sources = True, False, None

    def _iterate_unanswered(self, sources: Iterable[int], visited: list[int]) -> Iterator[int]:
        """Yield those that this pass has yet to hear, and append each source to `visited`."""
        if self._clock.now >= self._restart_time:
            self._start_pass()
        for peer in sources:
            visited.append(peer)
            if peer not in self.answered:
                yield peer

    def _start_pass(self) -> None:
        self.answered, self._request_times = NO_PEERS, {}
        self.pass_start_time, self._restart_time = self._clock.now, math.inf
        self._pass_index += 1
        if self._pass_index < UNPACED_PASS_COUNT:
            self._transmissions.clear()
        if not self._keeps_denials:
            self._deniers = NO_PEERS

    def _fail_pass(self, sources: Iterable[int]) -> None:
        self.silent_sources = PeerSet.from_indices(sources) - self._deniers
        if self._restart_time == math.inf:
            timing = self._timing
            pause = timing.retry_delay_seconds * (1 + self.failure_count)
            self._restart_time = self._clock.now + min(pause, timing.max_retry_delay_seconds)
            self.failure_count += 1
        self._clock.schedule_tick()
