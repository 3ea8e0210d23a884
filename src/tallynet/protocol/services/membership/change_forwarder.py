"""Merges `ChangeRequest`s on their way up the router's tree, and passes the replies down.

Any peer can be the contact of a joining device. It addresses its cell's leader, so the proposer
hears only from its children in the tree, however many devices join.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import islice

from msgspec.structs import replace

from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.environment.timing import MIN_BATCH_DELAY_SECONDS
from tallynet.protocol.messages.membership import ChangeRequest, RemovalReply
from tallynet.protocol.services.membership.pending_changes import (
    MAX_PHONES_PER_DECISION,
    limit_join_count,
)
from tallynet.protocol.services.membership.requested_batches import attach_batches, extract_batches


@dataclass
class _Level:
    pending_request: PendingRequest
    send_time: float  # the earliest for changed requests
    # Each message has all changes. The first leaves at once, since a height can be short, and the
    # delay before each further one doubles.
    batch_delay: float = MIN_BATCH_DELAY_SECONDS
    has_unsent_change: bool = False
    # By sender, with its arrival time.
    requests: dict[int, tuple[ChangeRequest, float]] = field(default_factory=dict)


class ChangeForwarder:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        height: int,
        iterate_candidates: Callable[[int], Iterable[int]],
    ) -> None:
        """`iterate_candidates` yields the peers that serve a level above this peer's cell."""
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._height = height
        self._iterate_candidates = iterate_candidates
        self._levels: dict[int, _Level] = {}

    def handle_request(self, sender: int, request: ChangeRequest) -> None:
        extract_batches(request)  # an invalid request must fail here, and not in a later merge
        now = self._clock.now
        if request.level not in self._levels:
            self._levels[request.level] = _Level(PendingRequest(self._detector), now)
        level = self._levels[request.level]
        previous, _ = level.requests.get(sender, (None, now))
        if previous is None or request != replace(previous, age_seconds=request.age_seconds):
            level.has_unsent_change = True
            self._clock.schedule_check(level.send_time)
        level.requests[sender] = (request, now)

    def handle_reply(self, reply: RemovalReply) -> None:
        if reply.level not in self._levels:
            return
        child_level = reply.level - 1 if reply.level else None
        for sender, (request, _) in self._levels[reply.level].requests.items():
            if reply.peers in request.batches:
                self._outbox.send_message(sender, replace(reply, level=child_level))

    def check_timeouts(self) -> None:
        for index, level in list(self._levels.items()):
            self._clock.schedule_tick()
            self._discard_requests(level)
            if level.has_unsent_change:
                if not self._clock.check_deadline(level.send_time):
                    continue
                level.has_unsent_change = False
                level.pending_request = PendingRequest(self._detector)
                level.send_time = self._clock.now + level.batch_delay
                level.batch_delay = min(2 * level.batch_delay, self._timing.retry_delay_seconds)
            recipient = level.pending_request.select_recipient(self._iterate_candidates(index + 1))
            if recipient is not None:
                self._outbox.send_message(recipient, self._merge_requests(level, index + 1))
            if not level.requests:  # if that withdrawal is lost, the changes expire
                del self._levels[index]

    def _discard_requests(self, level: _Level) -> None:
        """A contact that has failed cannot withdraw the join of a device that exits."""
        for sender, (request, arrival_time) in list(level.requests.items()):
            is_expired = self._clock.now >= arrival_time + self._timing.demand_lease_seconds
            if is_expired or (request.joins and not self._detector.watch_peer(sender)):
                del level.requests[sender]
                level.has_unsent_change = True

    def _merge_requests(self, level: _Level, next_index: int) -> ChangeRequest:
        requests = [request for request, _ in level.requests.values()]
        joins = {m.index: (m, r.nonces.get(m.index, 0)) for r in requests for m in r.joins}
        members = limit_join_count(joins[index][0] for index in sorted(joins))
        ages = (r.age_seconds + self._clock.now - time for r, time in level.requests.values())
        registrations = (item for request in requests for item in request.registrations.items())
        merged = ChangeRequest(
            self._height,
            members,
            [],
            {m.index: nonce for m in members if (nonce := joins[m.index][1])},
            int(max([0, *ages])),
            max((request.key_orders for request in requests), key=len, default=()),
            next_index,
            registrations=dict(islice(registrations, MAX_PHONES_PER_DECISION)),
            phone_batch=next(filter(None, (request.phone_batch for request in requests)), None),
        )
        return attach_batches(merged, (batch for r in requests for batch in extract_batches(r)))
