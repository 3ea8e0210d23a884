"""Keeps an outbound-only voter connected to peers that must be able to reach it.

They cannot dial it, so it pings them at each height, and again whenever a connection fails.
"""

from collections.abc import Iterable

from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment


class OutboundConnections:
    def __init__(self, environment: Environment, detector: FailureDetector) -> None:
        self._clock = environment.clock
        self._detector = detector
        self._is_dialable = environment.identity.certificate.is_dialable
        self._pings: dict[int, tuple[int, float]] = {}  # by peer: the session and the time

    def ensure_connections(self, peers: Iterable[int]) -> None:
        """Call it on every check, for as long as `peers` are needed."""
        detector = self._detector
        for peer in () if self._is_dialable else peers:
            session, ping = detector.get_session(peer), self._pings.get(peer)
            if ping is None or ping[0] != session:
                self._pings[peer] = ping = (session, self._clock.now)
                detector.send_ping(peer)
            if not detector.was_heard_since(peer, ping[1]):
                detector.watch_peer(peer)  # repeats the ping
