"""Keeps an outbound-only voter connected to peers that must be able to reach it.

They cannot dial it, so it pings them at each height, and again whenever a connection fails.
A NAT, a power loss or its own transport can end an idle connection without a failure on this side,
so it also pings its leader after each heartbeat while the round waits for its vote.
"""

import math
from collections.abc import Sequence

from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment


class OutboundConnections:
    def __init__(self, environment: Environment, detector: FailureDetector) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._detector = detector
        self._is_dialable = environment.identity.certificate.is_dialable
        self._pings: dict[int, tuple[int, float]] = {}  # by peer: the session and the time
        self._check_time = -math.inf

    def request_check(self) -> None:
        self._check_time = self._clock.now
        self._clock.schedule_check(self._clock.now)

    def ensure_connections(self, peers: Sequence[int]) -> None:
        """Call it on every check, for as long as `peers` are needed."""
        for peer in () if self._is_dialable else peers:
            self._ensure_connection(peer, -math.inf)

    def ensure_leader_connections(self, leaders: Sequence[int]) -> None:
        """Likewise, and check the connection to the first, or all while that one is silent."""
        for peer in () if self._is_dialable else leaders:
            is_checked = peer == leaders[0] or self._is_silent(leaders[0])
            self._ensure_connection(peer, self._check_time if is_checked else -math.inf)

    def _is_silent(self, peer: int) -> bool:
        detector, (_, ping_time) = self._detector, self._pings[peer]
        is_late = self._clock.now >= ping_time + self._timing.ping_interval_seconds
        return peer in detector.suspected or (
            is_late and not detector.was_heard_since(peer, ping_time)
        )

    def _ensure_connection(self, peer: int, check_time: float) -> None:
        detector = self._detector
        session, ping = detector.get_session(peer), self._pings.get(peer)
        if ping is None or ping[0] != session or ping[1] < check_time:
            self._pings[peer] = ping = (session, self._clock.now)
            detector.send_ping(peer)
        if not detector.was_heard_since(peer, ping[1]):
            detector.watch_peer(peer)  # repeats the ping
