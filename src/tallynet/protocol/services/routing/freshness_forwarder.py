"""Merges `FreshnessRequest`s on their way up the router's tree, and fans the replies out.

A forwarder asks the next level under a nonce of its own, which it has never sent before the
requests that it stands for arrived. A proof for that nonce therefore began after they did. So the
proposer gets a few requests from each of its children, however many processes start.

It outlives an attempt, because the decision that ends a height can overtake that height's replies.
"""

from dataclasses import dataclass
from random import Random

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import MAX_BACKUP_PROPOSER_COUNT, FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.environment.timing import MIN_BATCH_DELAY_SECONDS
from tallynet.protocol.messages.history import FreshnessReply, FreshnessRequest
from tallynet.protocol.replication.freshness_requests import FreshnessRequests
from tallynet.protocol.services.routing.router import Router

# New requests are collected for this share of the time that the oldest one has waited, so a fleet
# that takes minutes to start sends few of them.
BATCH_DELAY_PERCENT = 25


@dataclass
class _Level:
    requests: FreshnessRequests
    pending_request: PendingRequest
    base_nonce: int  # this plus n is the nonce for the requests up to number n
    sent_number: int = 0
    send_time: float = 0.0  # the earliest for a higher number


class FreshnessForwarder:
    def __init__(
        self, environment: Environment, detector: FailureDetector, random: Random, history: History
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._detector = detector
        self._random = random
        self._history = history
        self._levels: dict[int, _Level] = {}

    def handle_request(self, sender: int, request: FreshnessRequest) -> None:
        if request.level not in self._levels:
            self._levels[request.level] = _Level(
                FreshnessRequests(self._environment),
                PendingRequest(self._detector),
                self._random.getrandbits(61),
                send_time=self._clock.now,
            )
        self._levels[request.level].requests.add_request(sender, request)
        self._clock.schedule_check(self._levels[request.level].send_time)

    def handle_reply(self, reply: FreshnessReply) -> None:
        for index, level in list(self._levels.items()):
            if 0 < (number := reply.nonce - level.base_nonce) <= level.sent_number:
                level.requests.send_replies(
                    number,
                    self._history.height,
                    reply.undecided_height,
                    reply.tolerated,
                    reply.has_confirmations,
                )
                if not level.requests:
                    del self._levels[index]

    def check_timeouts(self, router: Router, cell_index: int) -> None:
        for index, level in list(self._levels.items()):
            level.requests.discard_expired()
            if level.requests:
                self._clock.schedule_tick()
                next_index = min(index + 1, router.top_level)
                recipients = self._select_recipients(router, next_index, cell_index)
                self._send_requests(level, next_index, recipients)
            else:
                del self._levels[index]

    def _select_recipients(self, router: Router, level_index: int, cell_index: int) -> list[int]:
        """Return the first reachable candidate and, past each blocked proposer, the next one."""
        recipients: list[int] = []
        while len(recipients) <= MAX_BACKUP_PROPOSER_COUNT:
            candidates = router.iterate_candidates(level_index, cell_index)
            recipient = self._detector.select_peer(p for p in candidates if p not in recipients)
            if recipient is None:
                break
            recipients.append(recipient)
            if level_index < router.top_level or not self._detector.is_blocked(recipient):
                break
        return recipients

    def _send_requests(self, level: _Level, next_index: int, recipients: list[int]) -> None:
        requests, height, old_number = level.requests, self._history.height, level.sent_number
        has_new = requests.last_number > old_number and self._clock.check_deadline(level.send_time)
        for rank, recipient in enumerate(recipients):
            is_repeat = level.pending_request.is_due(recipient, (height, rank))
            if is_repeat or has_new:
                level.sent_number = requests.last_number
                peers = requests.collect_peers(after_number=0 if is_repeat else old_number)
                nonce = level.base_nonce + level.sent_number
                incarnations = self._history.epoch.select_named(requests.collect_incarnations())
                self._outbox.send_message(
                    recipient, FreshnessRequest(height, nonce, next_index, peers, incarnations)
                )
        if level.sent_number > old_number:
            delay = requests.age_seconds * BATCH_DELAY_PERCENT / 100
            level.send_time = self._clock.now + max(MIN_BATCH_DELAY_SECONDS, delay)
