"""Retransmission of unanswered messages."""

from collections.abc import Callable, Hashable
from typing import NamedTuple

from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.environment.timing import Timing

# Under overload, suspicions come and go. A message that has changed its destination this often in a
# row then waits for its timer, so that its copies do not add to the load.
MAX_REDIRECTION_COUNT = 6


class _Transmission(NamedTuple):
    destination: tuple[int, int]  # the peer and its session
    repeat_time: float
    delay: float
    redirection_count: int


class Retries:
    """Decides when a message that is still unanswered is sent, with exponential backoff."""

    def __init__(self, clock: Clock, timing: Timing, get_session: Callable[[int], int]) -> None:
        self._clock = clock
        self._timing = timing
        self._get_session = get_session
        self._entries: dict[Hashable, _Transmission] = {}

    def should_transmit(self, key: Hashable, peer: int, first_delay: float | None = None) -> bool:
        """Return whether to send the message named `key` to `peer` now.

        It is sent at once if it is new, if `peer` differs from the last call, or if the
        connection has failed since.
        """
        destination = (peer, self._get_session(peer))
        delay, count = first_delay or self._timing.retry_delay_seconds, 0
        if (entry := self._entries.get(key)) is not None:
            is_redirected = entry.destination != destination
            if is_redirected and entry.redirection_count < MAX_REDIRECTION_COUNT:
                count = entry.redirection_count + 1
            elif self._clock.now < entry.repeat_time:
                return False
            else:
                delay = max(delay, min(2 * entry.delay, self._timing.max_retry_delay_seconds))
                count = entry.redirection_count if is_redirected else 0
        self._entries[key] = _Transmission(destination, self._clock.now + delay, delay, count)
        return True

    def postpone_send(self, key: Hashable) -> None:
        """Restart the delay of `key`, because its transmission is making progress."""
        if (entry := self._entries.get(key)) is not None:
            self._entries[key] = entry._replace(repeat_time=self._clock.now + entry.delay)
