"""How much longer than usual the answer of a peer can take, because it queues behind data."""

from collections.abc import Callable, Iterable

from tallynet.protocol.environment.clock import Clock

DELAY_MULTIPLE = 2  # a request and its answer each wait in a queue
MAX_DELAY_SECONDS = 30.0
# A link that was slow for one phase of a round is slow for the next, so the delay ends gradually.
DECAY_SECONDS_PER_SECOND = 0.25


class TransferDelays:
    def __init__(self, clock: Clock, estimate_queue_seconds: Callable[[int], float]) -> None:
        """`estimate_queue_seconds(peer)` is how long data for other peers can occupy its uplink."""
        self._clock = clock
        self._estimate_queue_seconds = estimate_queue_seconds
        self._end_times: dict[int, float] = {}  # by peer: when its delay has decayed to 0
        self._last_end_time = clock.now

    def add_sample(self, peer: int, transfer_seconds: float) -> None:
        delay = min(DELAY_MULTIPLE * transfer_seconds, MAX_DELAY_SECONDS)
        if delay > self.get_delay(peer):
            self._end_times[peer] = self._clock.now + delay / DECAY_SECONDS_PER_SECOND
            self._last_end_time = max(self._last_end_time, self._end_times[peer])

    def find_max_delay(self, peers: Iterable[int]) -> float:
        if self._clock.now >= self._last_end_time:
            return 0.0
        return max(map(self.get_delay, peers), default=0.0)

    def get_delay(self, peer: int) -> float:
        """Return the seconds to add to a timeout for `peer`."""
        if (end_time := self._end_times.get(peer)) is None:
            return 0.0
        return max(0.0, end_time - self._clock.now) * DECAY_SECONDS_PER_SECOND

    def get_suspicion_delay(self, peer: int) -> float:
        """Like `get_delay`, but also allow for a queue that no transfer with this peer shows."""
        delay = min(DELAY_MULTIPLE * self._estimate_queue_seconds(peer), MAX_DELAY_SECONDS)
        return max(delay, self.get_delay(peer))
