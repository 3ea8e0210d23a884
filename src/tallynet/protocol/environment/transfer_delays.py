"""How much longer than usual the answer of a peer can take, because it queues behind data.

The answers to many peers can *overload* an uplink by themselves. Longer timeouts do not end that,
so its owner announces its delay in each pong, and both sides add it to the intervals of their
pings and repeated requests. See journal/bugs/hang-63-pings-fill-a-thin-uplink.md.

A delay decays slowly. But it does not explain the silence of a peer that has been heard well after
its last sample. See journal/bugs/hang-701-stale-allowance-delays-the-close.md.
"""

import math
from collections import deque
from collections.abc import Callable, Iterable

from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.environment.health import HealthTable, PeerHealth
from tallynet.protocol.environment.timing import Timing

DELAY_MULTIPLE = 2  # a request and its answer each wait in a queue
# A link that was slow for one phase of a round is slow for the next, so the delay ends gradually.
DECAY_SECONDS_PER_SECOND = 0.25
# Peers with slow links look like an overload. So without packet loss, its delay grows only while
# this many pings arrive or leave in a second. Fewer take under a sixth of 128 kbit/s.
MIN_OVERLOAD_PINGS_PER_SECOND = 20
MAX_OVERLOAD_STEP_SECONDS = 1.0  # for each sample


class TransferDelays:
    """Each delay is stored as the time at which it has decayed to 0."""

    def __init__(
        self,
        clock: Clock,
        timing: Timing,
        table: HealthTable,
        own_index: int,
        estimate_queue_seconds: Callable[[int], float],
    ) -> None:
        """`estimate_queue_seconds(peer)` is how long data for other peers can occupy its uplink."""
        self._clock = clock
        self._timing = timing
        self._own_index = own_index
        self._estimate_queue_seconds = estimate_queue_seconds
        self._table = table
        self._last_end_time = clock.now
        self._last_overload_end_time = -math.inf  # of those that other peers have announced
        self._own_overload_end_time = self._own_sample_time = -math.inf
        self.measured_kbps = 0  # of this peer's uplink; 0 if it is unknown
        # Whether that is a low bandwidth, while the layout still relies on a far higher rate.
        self.is_uplink_overstated = False
        # The extra wait for the next part of a proposal, before a second source is asked for it.
        self.proposal_delay_seconds = 0.0
        count = MIN_OVERLOAD_PINGS_PER_SECOND
        self._ping_times = deque([-math.inf] * count, maxlen=count)

    @property
    def own_overload_seconds(self) -> float:
        return self._compute_delay(self._own_overload_end_time)

    @property
    def _has_many_pings(self) -> bool:
        return self._ping_times[0] > self._clock.now - 1

    def compute_detection_delay(self) -> float:
        """Return what the largest known overload adds to a ping interval plus its timeout."""
        end_time = max(self._own_overload_end_time, self._last_overload_end_time)
        return 2 * self._compute_delay(end_time)

    def record_uplink(self, kbps: int, is_overstated: bool) -> None:
        self.measured_kbps, self.is_uplink_overstated = kbps, is_overstated

    def record_label_transfer(self, seconds: float) -> None:
        """If a copy of the labels takes longer than a ping, a second one would only delay it."""
        timeout = self._timing.ping_timeout_seconds
        self.proposal_delay_seconds = timeout if seconds >= timeout else 0.0

    def record_ping(self) -> None:
        self._ping_times.append(self._clock.now)

    def add_sample(self, peer: int, transfer_seconds: float, has_loss: bool) -> None:
        """If `peer` is `own_index`, the sample is the duration of an overload."""
        delay = DELAY_MULTIPLE * transfer_seconds
        if peer != self._own_index:
            health = self._table.ensure_record(peer)
            health.delay_end_time = self._extend_delay(health.delay_end_time, delay)
            health.delay_time = self._clock.now
        elif has_loss or self._has_many_pings:
            self._own_sample_time = self._clock.now
            if not has_loss:
                delay = min(delay, self.own_overload_seconds + MAX_OVERLOAD_STEP_SECONDS)
            self._own_overload_end_time = self._extend_delay(self._own_overload_end_time, delay)

    def add_overload(self, peer: int, delay_seconds: float) -> None:
        health = self._table.ensure_record(peer)
        health.delay_end_time = self._extend_delay(health.delay_end_time, delay_seconds)
        health.delay_time = self._clock.now
        health.overload_end_time = self._extend_delay(health.overload_end_time, delay_seconds)
        self._last_overload_end_time = max(self._last_overload_end_time, health.overload_end_time)

    def find_max_delay(self, peers: Iterable[int]) -> float:
        if self._clock.now >= self._last_end_time:
            return 0.0
        return max(map(self.get_delay, peers), default=0.0)

    def get_delay(self, peer: int) -> float:
        """Return the seconds to add to a timeout for `peer`."""
        if self._clock.now >= self._last_end_time:
            return 0.0
        health = self._table.get_record(peer)
        return self._compute_peer_delay(health, health.delay_end_time)

    def get_overload_delay(self, peer: int) -> float:
        """Return the seconds to add to the interval of a periodic message to `peer`."""
        if self._clock.now >= self._last_end_time:
            return 0.0
        health = self._table.get_record(peer)
        return self._compute_peer_delay(health, health.overload_end_time)

    def get_suspicion_delay(self, peer: int) -> float:
        """Like `get_delay`, but also allow for a queue that no transfer with this peer shows."""
        delay = min(
            DELAY_MULTIPLE * self._estimate_queue_seconds(peer),
            self._timing.failover_timeout_seconds,
        )
        health = self._table.get_record(peer)
        is_stale = health.heard_time > health.delay_time + self._timing.demand_lease_seconds
        end_time = -math.inf if is_stale else health.delay_end_time
        return max(delay, self._compute_peer_delay(health, end_time))

    def _compute_peer_delay(self, health: PeerHealth, end_time: float) -> float:
        """An overload that has ended still limits the pings, which would otherwise renew it."""
        has_ended = health.heard_time > self._own_sample_time + self._timing.ping_timeout_seconds
        if self._has_many_pings or not has_ended:
            end_time = max(end_time, self._own_overload_end_time)
        return self._compute_delay(end_time)

    def _compute_delay(self, end_time: float) -> float:
        return max(0.0, end_time - self._clock.now) * DECAY_SECONDS_PER_SECOND

    def _extend_delay(self, end_time: float, delay_seconds: float) -> float:
        """Return `end_time`, or the later one of a delay that is `delay_seconds` now."""
        duration = (
            min(delay_seconds, self._timing.failover_timeout_seconds) / DECAY_SECONDS_PER_SECOND
        )
        end_time = max(end_time, self._clock.now + duration)
        self._last_end_time = max(self._last_end_time, end_time)
        return end_time
