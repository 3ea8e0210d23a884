"""The tree that carries the cells' reports up to the proposer, and its requests down.

With up to `merge_radix` cells, cell leaders and the proposer talk directly. With more, *forwarders*
lie between them; see report_forwarder.py. Level 0 are the cell leaders, and the top level is the
proposer. A node of level n serves a *group* of `merge_radix`**n consecutive cells. Any peer that is
addressed serves a node, so a peer also sends down to whoever has reported to it: one working
direction of each hop connects the two ends. See journal/decisions/report-tree.md.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.reports import CellReport, CloseRequest, RouteRefused
from tallynet.protocol.placement.placement import mix_integers
from tallynet.protocol.placement.subsets import Subset
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.routing.cell_reports import pack_report, unpack_report


class Router:
    def __init__(self, environment: Environment, detector: FailureDetector, epoch: Epoch) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._incumbents = environment.incumbents
        self._detector = detector
        self._height = epoch.height
        self._layout = epoch.layout
        self._is_server = epoch.is_server
        self._radix = epoch.settings.merge_radix
        self.all_cells = PeerSet.from_range(0, len(epoch.layout.cells))
        self.top_level = 1
        while self._radix**self.top_level < len(epoch.layout.cells):
            self.top_level += 1
        # By level and peer: the cells that it has reported on, and an expiry.
        self._reporters: dict[tuple[int, int], tuple[PeerSet, float]] = {}
        self._top_reports: dict[int, tuple[CellReport, float]] = {}  # by sender, with the time

    def get_group(self, level: int, cell_index: int) -> PeerSet:
        size = self._radix**level
        start = cell_index // size * size
        return PeerSet.from_range(start, start + size) & self.all_cells

    def split_cells(self, level: int, cells: PeerSet) -> Iterator[tuple[PeerSet, PeerSet]]:
        """Yield each group of `level` that has some of `cells`, and those."""
        while cells:
            group = self.get_group(level, cells.get_lowest())
            yield group, group & cells
            cells -= group

    def check_address(self, level: int, cells: PeerSet) -> None:
        """Raise `RemoteProtocolError` unless one node of `level` serves all of `cells`."""
        if not (
            level <= self.top_level and cells and cells <= self.get_group(level, cells.get_lowest())
        ):
            raise RemoteProtocolError(
                f"no node of level {level} serves the cells {list(cells)[:9]}"
            )

    def iterate_candidates(self, level: int, cell_index: int) -> Iterator[int]:
        if level == 0:
            leaders = self._incumbents.iterate_leaders(self._layout.cells[cell_index], self._height)
            return filter(self._layout.fleet_rule.members.__contains__, leaders)
        if level == self.top_level:
            return self._incumbents.iterate_proposers(self._layout, self._height)
        return self._layout.iterate_workers(mix_integers(level, cell_index // self._radix**level))

    def select_server(
        self,
        level: int,
        cells: PeerSet,
        skipped: PeerSet = NO_PEERS,
        wait_start: float | None = None,
    ) -> int | None:
        """Return the peer that serves the node of `level` above `cells`."""
        candidates = self.iterate_candidates(level, cells.get_lowest())
        return self._detector.select_peer((p for p in candidates if p not in skipped), wait_start)

    def send_report(self, peer: int, report: CellReport) -> None:
        self._outbox.send_message(peer, pack_report(self._layout, report))

    def receive_report(self, sender: int, message: CellReport) -> CellReport:
        """Return the unpacked report, and note where to answer it."""
        self.check_address(message.level, message.cells)
        if message.level == 0:
            raise RemoteProtocolError("the level of a report is 0; expected at least 1")
        report, key = unpack_report(self._layout, message), (message.level - 1, sender)
        if not (self._is_server(sender) or report.blocked_cells or report.closed_set_checksums):
            report = self._add_unreachable_servers(report)
        if not report.is_answer:
            cells = report.cells | self._reporters.get(key, (NO_PEERS,))[0]
            self._reporters[key] = (cells, self._clock.now + self._timing.max_request_gap_seconds)
        if report.level == self.top_level:
            self._top_reports[sender] = (report, self._clock.now)
        return report

    def _add_unreachable_servers(self, report: CellReport) -> CellReport:
        """Take the cell of an outbound-only reporter as blocked if all its servers are suspected.

        The reporter may reach them, but it can neither commit nor pass a `CloseRequest` on.
        """
        voters = Subset.from_cells(self._layout, report.cells).build_set()
        servers = PeerSet.from_indices(filter(self._is_server, voters))
        if servers - self._detector.suspected:
            return report
        return replace(
            report,
            unreachable=report.unreachable | servers,
            returned=report.returned - servers,
            blocked_cells=report.cells,
        )

    def list_top_senders(self) -> list[int]:
        """Return the peers that report to the proposer, or are first to do so."""
        level = self.top_level - 1
        groups = (group for group, _ in self.split_cells(level, self.all_cells))
        servers = (self.iterate_candidates(level, group.get_lowest()) for group in groups)
        first = (self._detector.find_unsuspected(candidates) for candidates in servers)
        return [*self._top_reports, *(peer for peer in first if peer is not None)]

    def list_top_reports(self) -> list[CellReport]:
        """Return the last report of each peer that still reports to this one as the proposer."""
        start_time = self._clock.now - self._timing.max_request_gap_seconds
        return [
            report
            for sender, (report, time) in self._top_reports.items()
            if time > start_time and sender not in self._detector.suspected
        ]

    def send_to_reporters(
        self, message: CloseRequest | RouteRefused, excluded_peer: int | None = None
    ) -> None:
        if isinstance(message, CloseRequest):
            message = replace(message, is_answer=True)
        for (level, peer), (reported, expiry) in self._reporters.items():
            if level == message.level and peer != excluded_peer and self._clock.now < expiry:
                for _, cells in self.split_cells(level, reported & message.cells):
                    self._outbox.send_message(peer, replace(message, cells=cells))
