"""The `FreshnessRequest`s that wait at a forwarder, or at the proposer, for one proof."""

from collections import Counter
from dataclasses import dataclass

from tallynet.consensus.messages import Incarnations
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.history import FreshnessReply, FreshnessRequest

# A forwarder has one for each batch, and a starting peer one for each process.
MAX_REQUESTS_PER_SENDER = 256


@dataclass(slots=True)
class _Request:
    number: int
    arrival_time: float
    expiry: float = 0.0
    peers: PeerSet = NO_PEERS
    incarnations: Incarnations = ()


class FreshnessRequests:
    """Requests are numbered on arrival. A proof answers those that arrived before it began."""

    def __init__(self, environment: Environment) -> None:
        self.last_number = 0
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._requests: dict[tuple[int, int], _Request] = {}  # by (sender, nonce), oldest first
        self._counts: Counter[int] = Counter()  # of `_requests`, by sender

    def __bool__(self) -> bool:
        return bool(self._requests)

    @property
    def age_seconds(self) -> float:
        """Of the oldest request."""
        return self._clock.now - next(iter(self._requests.values())).arrival_time

    def add_request(self, sender: int, message: FreshnessRequest) -> None:
        now, key = self._clock.now, (sender, message.nonce)
        if (request := self._requests.get(key)) is None:
            if self._counts[sender] >= MAX_REQUESTS_PER_SENDER:
                return
            self._counts[sender] += 1
            self.last_number += 1
            request = self._requests[key] = _Request(self.last_number, now)
        request.expiry = now + self._timing.demand_lease_seconds
        request.peers |= message.peers
        request.incarnations = message.incarnations

    def discard_expired(self) -> None:
        if not self._requests:
            return
        now = self._clock.now
        self._requests = {key: item for key, item in self._requests.items() if now < item.expiry}
        self._counts = Counter(sender for sender, _ in self._requests)

    def collect_peers(self, after_number: int) -> PeerSet:
        peers = NO_PEERS
        for request in self._requests.values():
            if request.number > after_number:
                peers |= request.peers
        return peers

    def collect_incarnations(self) -> Incarnations:
        pairs = (pair for request in self._requests.values() for pair in request.incarnations)
        return tuple(sorted(dict(pairs).items()))

    def send_replies(
        self,
        last_number: int,
        height: int,
        undecided_height: int,
        tolerated: PeerSet,
        has_confirmations: bool = False,
    ) -> PeerSet:
        """Answer the requests up to `last_number`, and return their `peers`."""
        peers = NO_PEERS
        for (sender, nonce), request in list(self._requests.items()):
            if request.number > last_number:
                break
            del self._requests[sender, nonce]
            self._counts[sender] -= 1
            peers |= request.peers
            reply = FreshnessReply(height, undecided_height, nonce, tolerated, has_confirmations)
            self._outbox.send_message(sender, reply)
        return peers
