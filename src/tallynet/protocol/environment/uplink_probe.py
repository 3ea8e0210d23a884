"""Finds out whether an uplink that is not registered as thin is so, before data fills its queue.

Nothing overtakes data that has left this process. On a thin uplink, unpaced fragments would delay
its pongs by up to a minute, and other peers would suspect it. So the first large message goes
alone, with a ping behind it, whose pong gives a lower bound of the rate.
See journal/bugs/hang-6-queue-for-other-peers.md.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.transfer_delays import TransferDelays
from tallynet.protocol.messages.links import Ping, PingPayload

PROBE_REQUEST_ID = 1 << 17  # above those of the uplink meter


class _Sample(NamedTuple):
    peer: int
    byte_count: int
    start_time: float


class UplinkProbe:
    def __init__(
        self, environment: Environment, delays: TransferDelays, get_height: Callable[[], int]
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._delays = delays
        self._get_height = get_height
        self._sample: _Sample | None = None  # in transit
        # The highest lower bound. It is infinite after a transfer that round trips may explain.
        self.kbps = 0.0

    @property
    def queue_seconds(self) -> float:
        """How long a pong can wait behind the one message that a thin uplink is sending."""
        if self._sample is None or not 0 < self.kbps < math.inf or not self._check_sample():
            return 0.0
        return self._sample.byte_count / 125 / self.kbps

    def check_first_message(self) -> bool:
        """Return whether further data must wait for the first sample."""
        return not self.kbps and self._check_sample()

    def add_message(self, peer: int, byte_count: int) -> None:
        """Call it after a large message has been sent."""
        if self.kbps < math.inf and not self._check_sample():
            self._sample = _Sample(peer, byte_count, self._clock.now)
            payload = PingPayload(PROBE_REQUEST_ID, b"")
            self._outbox.send_message(peer, Ping(self._get_height(), payload=payload))

    def handle_reply(self, sender: int) -> None:
        if (sample := self._sample) is not None and sender == sample.peer:
            seconds, self._sample = self._clock.now - sample.start_time, None
            is_slow = seconds > self._timing.initial_hedge_timeout_seconds
            self.kbps = max(self.kbps, sample.byte_count / 125 / seconds if is_slow else math.inf)
            self._clock.schedule_check(self._clock.now)

    def _check_sample(self) -> bool:
        """Return whether one is in transit. It is lost unless the transport reports progress."""
        if (sample := self._sample) is None:
            return False
        timeout = self._timing.pull_delay_seconds + self._delays.get_delay(sample.peer)
        return not self._clock.check_deadline(sample.start_time + timeout)
