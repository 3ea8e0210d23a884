"""Pings the holders of a cell while no batch of receipts can show an outage.

That is after the close, and while the leader itself is silent. The pings after `ping_interval` of
silence would find it 2 s later. See journal/decisions/silent-loss.md.
"""

import math

from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT
from tallynet.protocol.placement.layout import Cell


class HolderSurvey:
    def __init__(self, environment: Environment, detector: FailureDetector, cell: Cell) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._detector = detector
        self._cell = cell
        self._close_time = math.inf
        self._delay_seconds = self._timing.tick_interval_seconds  # from `_close_time`; it doubles
        self._survey_time = -math.inf

    def handle_silent_leader(self) -> None:
        if self._clock.now >= self._survey_time + self._timing.max_retry_delay_seconds:
            self._ping_holders()

    def check_closed_cell(self) -> None:
        """Call it on each check of a leader whose closed cell awaits the proposal."""
        now = self._clock.now
        self._close_time = min(self._close_time, now)
        is_recent = self._delay_seconds < 2 * self._timing.ping_interval_seconds
        if is_recent and self._clock.check_deadline(self._close_time + self._delay_seconds):
            self._delay_seconds = 2 * (now - self._close_time)
            self._ping_holders()

    def _ping_holders(self) -> None:
        if len(self._cell.holders) > MIN_SILENT_COUNT and not self._detector.has_outage:
            self._survey_time = self._clock.now
            self._detector.survey_peers(self._cell.holders)
