"""Tells the proposer of a sum that the chain has and the disks lack, or the other way round."""

import math

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.blobs import SumReport
from tallynet.protocol.records.batch import Sum


class SumReporter:
    def __init__(
        self, environment: Environment, detector: FailureDetector, history: History
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._incumbents = environment.incumbents
        self._detector = detector
        self._history = history
        self._destination: tuple[int, int | None] = (0, None)  # a height, and its proposer
        self._repeat_times: dict[int, float] = {}  # by round, for that destination

    def send_report(self, stored: Sum, is_lost: bool) -> None:
        """Repeat the call on every tick while the report holds."""
        epoch, number = self._history.epoch, stored.round_number
        candidates = self._incumbents.iterate_proposers(epoch.layout, epoch.height)
        proposer = self._detector.select_peer(candidates)
        if self._destination != (epoch.height, proposer):
            self._destination, self._repeat_times = (epoch.height, proposer), {}
        if proposer is not None and self._clock.now >= self._repeat_times.get(number, -math.inf):
            self._repeat_times[number] = self._clock.now + self._timing.max_retry_delay_seconds
            self._outbox.send_message(proposer, SumReport(epoch.height, stored, is_lost))
        self._clock.schedule_tick()
