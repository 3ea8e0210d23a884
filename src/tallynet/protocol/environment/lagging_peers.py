"""The peers that answer pings, but can serve no role at this peer's height."""

import math
from collections import deque

from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.base import AttemptMessage, Message
from tallynet.protocol.messages.links import Pong

MAX_STEP_COUNT = 16  # with more decisions within one timeout, no lagging peer is stalling them


class LaggingPeers:
    """A peer lags if it lacks the last labels, or a decision older than `takeover_delay_seconds`.

    The age counts from this peer's own step, so the timeouts of several peers do not add up.
    """

    def __init__(self, environment: Environment, height: int) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._minimum_height = self._height = height
        # When each later height becomes required.
        self._steps: deque[tuple[float, int]] = deque(maxlen=MAX_STEP_COUNT)
        self._behind: set[int] = set()
        self._label_expiries: dict[int, float] = {}  # of the peers whose pongs lack the labels

    def __contains__(self, peer: int) -> bool:
        return peer in self._behind or self._clock.now < self._label_expiries.get(peer, -math.inf)

    def handle_new_height(self, height: int) -> None:
        self._advance_minimum_height()
        self._height = height
        self._steps.append((self._clock.now + self._timing.takeover_delay_seconds, height))

    def record_message(self, sender: int, message: Message, has_labels: bool) -> None:
        """`has_labels` describes this peer. Without them, it may need the rows of a lagging one."""
        self._advance_minimum_height()
        if has_labels and message.height < self._minimum_height:
            self._behind.add(sender)
        else:
            self._behind.discard(sender)
        if type(message) is Pong and message.lacks_labels:
            if has_labels and message.height <= self._height:
                self._label_expiries[sender] = (
                    self._clock.now + self._timing.max_retry_delay_seconds
                )
        elif self._label_expiries and isinstance(message, Pong | AttemptMessage):
            self._label_expiries.pop(sender, None)

    def _advance_minimum_height(self) -> None:
        while self._steps and self._steps[0][0] <= self._clock.now:
            self._minimum_height = self._steps.popleft()[1]
