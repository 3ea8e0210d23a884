"""Judges the reports of a lost vote or closed set, whose senders may only lack some links."""

import math

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.absence import is_absence_proven
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.reports import InputLost

# By silent sources and `InputLost.is_final`: the time and the reason.
_Reports = dict[tuple[PeerSet, bool], tuple[float, str]]


class LossReports:
    def __init__(self, environment: Environment, acceptors: PeerSet) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._reachable = acceptors  # according to the last complete poll
        self._reports: _Reports = {}
        self.refuted = NO_PEERS  # the silent sources that have answered a later poll

    @property
    def needs_poll(self) -> bool:
        """Whether there are reports of one kind, and the last poll confirms none."""
        kinds = {is_final for _, is_final in self._list_reports()}
        return any(self.find_proven_loss(is_final)[1] is None for is_final in kinds)

    @property
    def has_reports(self) -> bool:
        return bool(self._list_reports())

    def add_report(self, message: InputLost) -> None:
        reason = f"the vote of peer {message.voter} has too few reachable fragments to be rebuilt"
        cell_index = message.cell_index if message.batch_cell is None else message.batch_cell[1]
        if message.is_final:
            reason = "a tally read reaches no holder of one of its cells"
        elif message.voter is None:
            reason = f"no reachable peer has the closed set of cell {cell_index}"
        self._clock.schedule_tick()  # the proposer may be idle
        key = (message.silent_sources, message.is_final)
        self._reports = self._list_reports() | {key: (self._clock.now, reason)}

    def record_complete_poll(self, responders: PeerSet) -> None:
        for silent_sources, _ in self._list_reports():
            self.refuted |= silent_sources
        self._reachable, self.refuted = responders, self.refuted & responders

    def find_proven_loss(self, is_final: bool = False) -> tuple[float, str | None]:
        """Return the time and the reason of the last report that the last poll confirms."""
        proven = (
            report
            for (silent_sources, is_report_final), report in self._list_reports().items()
            if is_report_final == is_final and is_absence_proven(silent_sources, self._reachable)
        )
        return max(proven, default=(-math.inf, None))

    def _list_reports(self) -> _Reports:
        start_time = self._clock.now - self._timing.loss_report_lifetime_seconds
        return {key: report for key, report in self._reports.items() if report[0] > start_time}
