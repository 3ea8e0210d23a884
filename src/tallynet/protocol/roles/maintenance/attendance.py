"""Asks the proposer who has voted and who is unreachable. It is idle until a client asks."""

import math

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.monitoring import AttendanceReply, AttendanceRequest


class AttendanceReader:
    def __init__(self, environment: Environment, detector: FailureDetector, epoch: Epoch) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._incumbents = environment.incumbents
        self._timing = environment.identity.timing
        self._detector = detector
        self._epoch = epoch
        self._request = PendingRequest(detector)
        self._reply: AttendanceReply | None = None
        self._reply_time = -math.inf

    def fetch_attendance(self) -> AttendanceReply | None:
        """Return a recent reply, or request one and return None. The client's polls repeat it."""
        if self._clock.now < self._reply_time + self._timing.poll_interval_seconds:
            return self._reply
        height = self._epoch.height
        proposers = self._incumbents.iterate_proposers(self._epoch.layout, height)
        if (proposer := self._request.select_recipient(proposers)) is not None:
            self._outbox.send_message(proposer, AttendanceRequest(height))
        return None

    def handle_reply(self, sender: int, reply: AttendanceReply) -> None:
        self._reply, self._reply_time = reply, self._clock.now
        self._request = PendingRequest(self._detector)
        self._outbox.notify_progress()
