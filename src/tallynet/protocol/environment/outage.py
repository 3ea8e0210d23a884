"""Recognizes that many servers have fallen silent at once, so that their timeouts do not add up.

A round passes through many waits, at different peers. If each found its silent servers by itself,
each would take a ping interval and a ping timeout. So the first peer that sees an *outage* says so
in its pings and pongs, and each peer that hears of it pings the servers that it waits for. One that
has not been heard since is *missing* after a short timeout. So is one that the last decision lists
as absent, if that lists a fifth of the fleet.

An overload also delays many answers, but they keep arriving. After an outage, the others answer as
fast as before. So the timeout is a multiple of the slowest recent answer.
See journal/decisions/outages.md.
"""

import math
from collections import deque

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.environment.timing import Timing

# An outage is at least this many of the servers that a peer waits for, and this share of them.
# Fewer drop out in every round.
MIN_SILENT_COUNT = 8
MIN_SILENT_FRACTION = 0.15
# Likewise for the acceptors that a decision lists as absent. Many of a smaller share are back soon.
MIN_ABSENT_FRACTION = 0.2
# If fewer have answered, the fault may be at this peer's own link.
MIN_ANSWERED_FRACTION = 0.4
SLOWEST_ANSWER_MULTIPLE = 2


class Outage:
    def __init__(self, clock: Clock, timing: Timing) -> None:
        self._clock = clock
        self._timing = timing
        self._notice_time = self._end_time = -math.inf  # of the last one
        self.absent = NO_PEERS  # by the last decision
        self._decision_time: float | None = None  # None unless `absent` amounts to an outage
        self._slowest_seconds, self._slowest_time = 0.0, -math.inf
        self.first_ping_time = math.inf  # since the last message from any peer
        self._return_time = -math.inf  # when this peer's own link last came back
        self.heal_time = -math.inf  # when many suspected servers last did
        self._server_return_times = deque([-math.inf], maxlen=MIN_SILENT_COUNT)

    @property
    def is_active(self) -> bool:
        return self._clock.now < self._end_time

    @property
    def is_known(self) -> bool:
        """Whether `concerns_peer` can be true."""
        return self._decision_time is not None or self.is_active

    @property
    def start_time(self) -> float:
        """When this peer learned of it. A server that is heard later has survived, or is back."""
        if self._decision_time is None or self.is_active:
            return self._notice_time
        return self._decision_time

    @property
    def remaining_seconds(self) -> int:
        """It is less than was received, even at the same instant, so that each notice dies out."""
        return int(max(0.0, self._end_time - self._clock.now - self._timing.tick_interval_seconds))

    @property
    def timeout_seconds(self) -> float:
        is_recent = self._clock.now < self._slowest_time + self._timing.ping_timeout_seconds
        seconds = SLOWEST_ANSWER_MULTIPLE * self._slowest_seconds if is_recent else 0
        return max(seconds, self._timing.initial_hedge_timeout_seconds)

    def concerns_peer(self, peer: int) -> bool:
        return self.is_active or (self._decision_time is not None and peer in self.absent)

    def handle_decision(self, absent: PeerSet, acceptor_count: int) -> None:
        self.absent = absent
        is_outage = len(absent) >= max(MIN_SILENT_COUNT, MIN_ABSENT_FRACTION * acceptor_count)
        self._decision_time = self._clock.now if is_outage else None

    def record_ping(self) -> None:
        self.first_ping_time = min(self.first_ping_time, self._clock.now)

    def record_message(self) -> None:
        if self._clock.now > self.first_ping_time + self._timing.ping_interval_seconds:
            self._return_time = self._clock.now
        self.first_ping_time = math.inf

    def record_return(self) -> None:
        """A suspected server has answered. Many at once mean a heal, whose load delays answers."""
        times = self._server_return_times
        times.append(self._clock.now)
        is_recent = times[0] > self._clock.now - self._timing.ping_timeout_seconds
        if is_recent and len(times) == times.maxlen:
            self.heal_time = self._clock.now
            self._end_time = min(self._end_time, self._clock.now)

    def record_answer(self, seconds: float) -> None:
        if SLOWEST_ANSWER_MULTIPLE * seconds >= self.timeout_seconds:
            self._slowest_seconds, self._slowest_time = seconds, self._clock.now

    def check_counts(self, silent_count: int, answered_count: int, watched_count: int) -> bool:
        """Start an outage if the counts of the watched servers show one, and return whether."""
        return (
            # After an outage of its own, this peer's connections recover one by one.
            self._clock.now > self._return_time + self._timing.demand_lease_seconds
            and silent_count >= max(MIN_SILENT_COUNT, MIN_SILENT_FRACTION * watched_count)
            and answered_count >= MIN_ANSWERED_FRACTION * watched_count
            and self.start_outage(self._timing.demand_lease_seconds)
        )

    def start_outage(self, seconds: float) -> bool:
        """Return whether it is new. Nothing renews one, so false suspicions cannot sustain it."""
        if (
            self.is_active
            or self._clock.now < self.heal_time + self._timing.max_retry_delay_seconds
        ):
            return False
        self._notice_time = now = self._clock.now
        self._end_time = now + min(seconds, self._timing.demand_lease_seconds)
        self._clock.schedule_check(now)
        return True
