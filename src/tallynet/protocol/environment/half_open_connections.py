"""Repeats the messages that a half-open connection loses after a heal.

During a partition, the side with unacknowledged data closes a connection. The idle side does not
notice, so its next frame is answered with a reset. Without this module, it would then suspect a
running peer, and a lost count or proposal would delay the round until it is requested again.
See journal/decisions/heal.md.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.peer_monitor import PeerMonitor
from tallynet.protocol.messages.base import Message


class _FirstUse(NamedTuple):
    expiry: float  # a reset takes a round trip; a later failure has another cause
    messages: list[Message]


class HalfOpenConnections:
    def __init__(self, environment: Environment, detector: PeerMonitor) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._heal_time = -math.inf
        self._first_uses: dict[int, _FirstUse] = {}  # by peer, since `_heal_time`

    def record_messages(self, messages: Iterable[tuple[int, Message]]) -> None:
        """Keep those that are sent soon after a heal, to a peer that has not been heard since."""
        detector, now = self._detector, self._clock.now
        is_over = now > detector.heal_notice_time + self._timing.demand_lease_seconds
        if is_over or self._heal_time != detector.heal_notice_time:
            self._heal_time = detector.heal_notice_time
            self._first_uses.clear()
        for peer, message in () if is_over else messages:
            if not detector.was_heard_since(peer, self._heal_time):
                expiry = now + self._timing.ping_interval_seconds
                first_use = self._first_uses.setdefault(peer, _FirstUse(expiry, []))
                if now < first_use.expiry:
                    first_use.messages.append(message)

    def handle_failure(self, peer: int, is_refused: bool) -> None:
        """Tell the detector. If it is the first reset since a heal, try a new connection first."""
        detector, first_use = self._detector, self._first_uses.get(peer)
        was_suspected = peer in detector.suspected
        detector.handle_connection_failure(peer, is_refused)
        if is_refused or first_use is None or self._clock.now >= first_use.expiry:
            return
        self._first_uses[peer] = _FirstUse(-math.inf, [])
        if not detector.was_heard_since(peer, self._heal_time):
            for message in first_use.messages:
                self._outbox.send_message(peer, message)
            if not was_suspected:
                detector.withdraw_suspicion(peer)
