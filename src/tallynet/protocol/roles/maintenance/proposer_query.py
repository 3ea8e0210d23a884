"""Asks the proposer for its view of the fleet. It is idle until a client asks."""

import math
from typing import Generic, TypeVar

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.base import AttemptMessage

_Reply = TypeVar("_Reply", bound=AttemptMessage)


class ProposerQuery(Generic[_Reply]):
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        request_type: type[AttemptMessage],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._incumbents = environment.incumbents
        self._timing = environment.identity.timing
        self._detector = detector
        self._epoch = epoch
        self._request_type = request_type
        self._request = PendingRequest(detector)
        self._reply: _Reply | None = None
        self._reply_time = -math.inf

    def fetch_reply(self) -> _Reply | None:
        """Return a recent reply, or request one and return None. The client's polls repeat it."""
        if self._clock.now < self._reply_time + self._timing.poll_interval_seconds:
            return self._reply
        height = self._epoch.height
        proposers = self._incumbents.iterate_proposers(self._epoch.layout, height)
        if (proposer := self._request.select_recipient(proposers)) is not None:
            self._outbox.send_message(proposer, self._request_type(height))
        return None

    def take_reply(self) -> _Reply | None:
        """Like `fetch_reply`, but the next call asks again."""
        if (reply := self.fetch_reply()) is not None:
            self._reply_time = -math.inf
        return reply

    def handle_reply(self, sender: int, reply: _Reply) -> None:
        self._reply, self._reply_time = reply, self._clock.now
        self._request = PendingRequest(self._detector)
        self._outbox.notify_progress()
