"""Judges the reports of a lost vote or closed set, whose senders may only lack some links."""

import math

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.absence import is_absence_proven
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.reports import InputLost


class LossReports:
    def __init__(self, environment: Environment, acceptors: PeerSet) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._reachable = acceptors  # according to the last complete poll
        self._reports: dict[PeerSet, tuple[float, str]] = {}  # by silent sources: time and reason
        self.refuted = NO_PEERS  # the silent sources that have answered a later poll

    @property
    def needs_poll(self) -> bool:
        """Whether there are reports, and the last poll confirms none."""
        return bool(self._list_reports()) and self.find_proven_loss()[1] is None

    def add_report(self, message: InputLost) -> None:
        reason = f"the vote of peer {message.voter} has too few reachable fragments to be rebuilt"
        if message.voter is None:
            reason = f"no reachable peer has the closed set of cell {message.cell_index}"
        self._reports = self._list_reports() | {message.silent_sources: (self._clock.now, reason)}

    def record_complete_poll(self, responders: PeerSet) -> None:
        for silent_sources in self._list_reports():
            self.refuted |= silent_sources
        self._reachable, self.refuted = responders, self.refuted & responders

    def find_proven_loss(self) -> tuple[float, str | None]:
        """Return the time and the reason of the last report that the last poll confirms."""
        proven = (
            report
            for silent_sources, report in self._list_reports().items()
            if is_absence_proven(silent_sources, self._reachable)
        )
        return max(proven, default=(-math.inf, None))

    def _list_reports(self) -> dict[PeerSet, tuple[float, str]]:
        start_time = self._clock.now - self._timing.loss_report_lifetime_seconds
        return {key: report for key, report in self._reports.items() if report[0] > start_time}
