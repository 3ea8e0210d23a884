"""Tells the proposer that a long tally advances, so that its timeout does not end it."""

import math
from collections.abc import Callable

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.reports import TallyProgress
from tallynet.protocol.versions import VERSION_8

REPORTS_PER_TIMEOUT = 4


class ProgressReporter:
    def __init__(
        self, environment: Environment, history: History, is_closed: Callable[[], bool]
    ) -> None:
        """`is_closed` returns whether this peer's cell has closed at the current height."""
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._interval = environment.identity.timing.tally_timeout_seconds / REPORTS_PER_TIMEOUT
        self._history = history
        self._is_closed = is_closed
        self._height, self._report_time = 0, math.inf

    def record_progress(self) -> None:
        """A tally that ends within the interval after its first progress causes no report."""
        epoch, now = self._history.epoch, self._clock.now
        if (self._height == epoch.height and now < self._report_time) or not self._is_closed():
            return
        is_first, self._height = self._height != epoch.height, epoch.height
        self._report_time = now + self._interval
        if is_first or epoch.settings.cluster_version < VERSION_8:
            return
        if epoch.is_server(self._index) and (cell := epoch.layout.get_cell(self._index)):
            self._outbox.send_message(self._index, TallyProgress(epoch.height, 0, cell.index))
