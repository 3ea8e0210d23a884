"""The exchange that precedes a new ballot. It writes nothing, so it disturbs no leader.

The candidate asks the role's *electors*, which are its first few candidates. Each passes the
request on to the candidate's *rivals*: the leader, and the candidate that it has granted last. It
answers with their highest priority, and with `Priority.NONE` for a silent one. So a leader is
replaced only if several peers miss it, and an idle leader sends no heartbeats.
"""

from collections.abc import Collection

from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.election import PreVoteRequest, Priority

ELECTOR_COUNT = 5


class PreVote:
    """One request, sent by a candidate to its electors, or by an elector to the rivals."""

    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        request: PreVoteRequest,
        peers: Collection[int],
        priority: Priority = Priority.NONE,
        min_silence_seconds: float = 0.0,
    ) -> None:
        """`priority` is that of a rival which is already known."""
        self._clock = environment.clock
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self.request = request
        self._priority = priority
        self._start_time = self._clock.now
        self._silence_seconds = max(min_silence_seconds, detector.hedge_timeout_seconds)
        self._pending_peers = set(peers)
        # A majority of the electors suffices, since any two share one. Every rival must answer.
        self._missing_count = len(peers) if request.is_forwarded else len(peers) // 2 + 1
        for peer in peers:
            environment.outbox.send_message(peer, request)

    @property
    def has_majority(self) -> bool:
        return self._missing_count <= 0

    def handle_reply(self, sender: int, priority: Priority) -> None:
        if sender in self._pending_peers:
            self._pending_peers.remove(sender)
            self._missing_count -= 1
            self._priority = max(self._priority, priority)

    def check_outcome(self) -> Priority | None:
        """Return the highest priority of a rival, or None while answers are awaited."""
        is_complete = self.has_majority and self._index not in self._pending_peers
        if is_complete or self._priority >= max(self.request.priority, Priority.LEADER):
            return self._priority
        if set(filter(self._is_silent, sorted(self._pending_peers))) == self._pending_peers:
            return self._priority
        timeout = 2 * max(self._timing.initial_hedge_timeout_seconds, self._silence_seconds)
        # A peer that is neither silent nor answers may be a leader whose uplink is full.
        is_expired = self._clock.check_deadline(self._start_time + timeout)
        return max(self._priority, Priority.LEADER) if is_expired else None

    def _is_silent(self, peer: int) -> bool:
        """An earlier suspicion may be from a partition that has healed since."""
        detector, start_time = self._detector, self._start_time
        is_responsive = detector.probe_peer(peer, start_time)
        if peer == self._index or (is_responsive and detector.was_heard_since(peer, start_time)):
            return False
        is_missing = detector.has_outage and peer in detector.missing  # a heal ends the outage
        if is_missing or peer in detector.refusing or detector.has_failed_since(peer, start_time):
            return True
        seconds = self._silence_seconds + detector.delays.get_delay(peer)
        return self._clock.check_deadline(start_time + seconds)
