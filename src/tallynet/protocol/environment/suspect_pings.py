"""Limits the pings to suspected servers, each of which costs a dial.

A peer that suspects a few servers pings each at the normal interval. After a mass dropout or during
a partition it suspects dozens, and pings them in turn at a fixed rate. They usually return
together, so each return allows further pings at once.
See journal/decisions/recovery-budget.md.
"""

from collections.abc import Iterable

from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.environment.health import HealthTable
from tallynet.protocol.environment.timing import Timing

# So many pings may leave at once, and so many in each `Timing.ping_timeout_seconds`.
BURST_COUNT = 8


class SuspectPings:
    """A token bucket."""

    def __init__(self, clock: Clock, timing: Timing, table: HealthTable) -> None:
        self._clock = clock
        self._table = table
        self._tokens_per_second = BURST_COUNT / timing.ping_timeout_seconds
        self._token_count, self._refill_time = float(BURST_COUNT), clock.now

    def select_peers(self, peers: Iterable[int]) -> list[int]:
        """Return those that may be pinged now. The least recently pinged ones go first."""
        now = self._clock.now
        refill_count = (now - self._refill_time) * self._tokens_per_second
        self._token_count = max(
            self._token_count, min(self._token_count + refill_count, BURST_COUNT)
        )
        self._refill_time = now
        ordered = sorted(peers, key=lambda peer: self._table.get_record(peer).ping_time)
        selected = ordered[: int(self._token_count)]
        self._token_count -= len(selected)
        return selected

    def handle_return(self) -> None:
        """A suspected server has answered."""
        self._token_count = min(self._token_count + BURST_COUNT / 2, 8 * BURST_COUNT)
