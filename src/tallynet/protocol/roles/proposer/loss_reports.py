"""Judges the reports of a lost input of a tally, whose senders may only lack some links."""

import enum
import math
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import Outcome, classify_failure
from tallynet.protocol.messages.reports import InputLost, VoteCorrupt
from tallynet.protocol.records.ledger import Ledger


class LossKind(enum.Enum):
    VOTES = enum.auto()  # a vote or a closed set of the open round
    SUM = enum.auto()  # a blob of the open round's sum
    READ = enum.auto()  # all executors of a cell of a final round
    TALLY = enum.auto()  # a vote or a closed set of a final round, which every server lacks


class Loss(NamedTuple):
    kind: LossKind
    silent_sources: PeerSet
    height: int
    cell_index: int
    voter: int | None
    is_corrupt: bool = False  # never before cluster version 8

    def is_recovered(self, ledger: Ledger) -> bool:
        return any(
            item.height == self.height and self.voter in item.vote_ids for item in ledger.batches
        )

    def describe_votes(self) -> str:
        if self.voter is None:
            return f"no reachable peer has the closed set of cell {self.cell_index}"
        return f"the vote of peer {self.voter} has too few reachable fragments to be rebuilt"


class LossReports:
    def __init__(self, environment: Environment, epoch: Epoch) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._height = epoch.height
        self._ledger = epoch.ledger
        self._responders = epoch.registry.acceptors  # of the last complete poll
        self._tunneled = NO_PEERS  # it has missed them, but they answer through another peer
        self._times: dict[Loss, float] = {}  # of the last report
        self._start_times: dict[tuple[int, int], float] = {}  # by height and cell, without a gap
        self.refuted = NO_PEERS  # the silent sources that have answered a later poll

    @property
    def needs_poll(self) -> bool:
        """Whether there are reports of one kind, and the last poll confirms none."""
        return not all(map(self.list_proven_losses, {loss.kind for loss in self._list_reports()}))

    @property
    def reachable(self) -> PeerSet:
        return self._responders | self._tunneled

    @property
    def has_reports(self) -> bool:
        return bool(self._list_reports())

    def add_report(self, message: InputLost) -> None:
        kind = LossKind.VOTES
        if message.is_final:
            kind = LossKind.TALLY if message.batch_cell else LossKind.READ
        cell = message.batch_cell or (self._height, message.cell_index)
        kind, is_corrupt = LossKind.SUM if message.is_sum else kind, type(message) is VoteCorrupt
        loss = Loss(kind, message.silent_sources, *cell, message.voter, is_corrupt)
        if loss.kind is LossKind.VOTES and not any(
            (item.height, item.cell_index) == cell for item in self.list_losses(loss.kind)
        ):
            self._start_times[cell] = self._clock.now
        self._times = self._list_reports() | {loss: self._clock.now}
        self._clock.schedule_tick()  # the proposer may be idle

    def record_complete_poll(self, responders: PeerSet, tunneled: PeerSet = NO_PEERS) -> None:
        for loss in self._list_reports():
            self.refuted |= loss.silent_sources
        self._responders, self._tunneled = responders, tunneled
        self.refuted &= responders

    def list_proven_losses(self, kind: LossKind) -> list[Loss]:
        """Return those that the last poll confirms, in the order of their last reports."""
        reports = self._list_reports()
        return [
            loss
            for loss in sorted(reports, key=reports.__getitem__)
            if loss.kind is kind
            and classify_failure(loss.silent_sources, self._find_available(loss)) is Outcome.ABSENT
        ]

    def list_losses(self, kind: LossKind) -> list[Loss]:
        """Return also those whose silent sources have answered the last poll."""
        return [loss for loss in self._list_reports() if loss.kind is kind]

    def list_lost_heights(self) -> set[int]:
        """Return those of final rounds that no server can count."""
        return {loss.height for loss in self.list_proven_losses(LossKind.TALLY)}

    def find_report_time(self, kind: LossKind) -> float:
        """Return that of the last report which the last poll confirms."""
        return max(map(self._times.__getitem__, self.list_proven_losses(kind)), default=-math.inf)

    def _find_available(self, loss: Loss) -> PeerSet:
        """The tunnel fetches no closed set, and no vote of a height without a release.

        A poll can also reach a source that no executor reaches, and only a release opens a tunnel.
        """
        if loss.kind is LossKind.VOTES and not loss.is_recovered(self._ledger):
            start_time = self._start_times[loss.height, loss.cell_index]
            if self._clock.now >= start_time + self._timing.failover_timeout_seconds:
                return NO_PEERS
        is_tunneled = loss.voter is not None and loss.height in self._ledger.released
        return self.reachable if is_tunneled or loss.kind is LossKind.SUM else self._responders

    def _list_reports(self) -> dict[Loss, float]:
        start_time = self._clock.now - self._timing.abort_timeout_seconds
        return {loss: time for loss, time in self._times.items() if time > start_time}
