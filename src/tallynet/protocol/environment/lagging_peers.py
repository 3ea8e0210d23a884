"""Finds the peers that answer pings, but can serve no role at this peer's height."""

from collections import deque

from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.health import PeerHealth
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

    def is_lagging(self, health: PeerHealth) -> bool:
        return health.is_behind or self._clock.now < health.label_expiry

    def handle_new_height(self, height: int) -> None:
        self._advance_minimum_height()
        self._height = height
        self._steps.append((self._clock.now + self._timing.takeover_delay_seconds, height))

    def record_message(self, health: PeerHealth, message: Message, has_labels: bool) -> None:
        """`has_labels` describes this peer. Without them, it may need the rows of a lagging one."""
        if self._steps:
            self._advance_minimum_height()
        health.is_behind = has_labels and message.height < self._minimum_height
        if type(message) is Pong and message.lacks_labels:
            if has_labels and message.height <= self._height:
                health.label_expiry = self._clock.now + self._timing.max_retry_delay_seconds
        elif self._clock.now < health.label_expiry and isinstance(message, Pong | AttemptMessage):
            health.label_expiry = self._clock.now

    def _advance_minimum_height(self) -> None:
        while self._steps and self._steps[0][0] <= self._clock.now:
            self._minimum_height = self._steps.popleft()[1]
