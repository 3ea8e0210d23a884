"""Limits the labels that a gateway with a thin uplink has queued for phones.

Without it, the signatures and the heartbeats wait behind every download, so requests time out and
phones repeat their downloads elsewhere. A faster uplink is not limited, because its measured rate
can be far below the true one. See journal/bugs/hang-222-fold-delays-the-catch-up.md.
"""

import math
from collections.abc import Hashable

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.placement import estimate_upload_seconds, has_low_bandwidth
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.protocol.roles.gateway.client_shares import ClientShares

MAX_QUEUE_SECONDS = 0.5  # before an answer
UPLINK_FRACTION = 0.75  # the rest is for the headers of packets, and for the messages to peers


class LabelPacer:
    def __init__(self, environment: Environment, history: History) -> None:
        self._clock = environment.clock
        self._index = environment.identity.index
        self._history = history
        self._idle_time = -math.inf  # when the last answer has left the uplink
        self._registry: Registry | None = None  # that of `_is_limited`
        self._is_limited = False
        self._shares = ClientShares(rate=1, burst=1)  # of the uplink's seconds

    @property
    def is_limited(self) -> bool:
        """Each connection asks for it."""
        if (registry := self._history.epoch.registry) is not self._registry:
            member = registry.find_member(self._index)
            self._registry = registry
            self._is_limited = bool(member and member.uplink_kbps and has_low_bandwidth(member))
        return self._is_limited

    def reserve_uplink(self, byte_count: int, client: Hashable) -> RefusalError | None:
        """Return the refusal, if earlier answers are still queued or `client` has had its share."""
        member, now = self._history.epoch.registry.find_member(self._index), self._clock.now
        if member is None or not self.is_limited:
            return None
        delay = max(self._idle_time - now, self._shares.get_delay(client, now))
        if delay > MAX_QUEUE_SECONDS:
            message = f"labels for other phones fill the uplink of {member.uplink_kbps} kbit/s"
            return self._shares.refuse_client(client, now, message, delay - MAX_QUEUE_SECONDS)
        seconds = estimate_upload_seconds(member, byte_count) / UPLINK_FRACTION
        self._shares.charge_client(client, now, seconds)
        self._idle_time = max(now, self._idle_time) + seconds
        return None
