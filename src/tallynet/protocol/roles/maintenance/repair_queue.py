"""The heights of which this peer may lack fragments, and what it is assigned of each."""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.repairers import REPAIRER_CHOICE_COUNT, assign_repairers
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.services.tallying.vote_store import VoteStore

Assignment = tuple[Cell, int]  # this peer stores this fragment index of each vote of the cell


class RepairQueue:
    def __init__(self, environment: Environment, history: History, freshness: Freshness) -> None:
        self.rounds: dict[int, int] = {}  # by height, in the order of their repair
        self.handover_round = 0  # the last final round when all retained ones were last queued
        self._deferred_heights: set[int] = set()  # their repair needs no leaving peer
        self._clock = environment.clock
        self._index = environment.identity.index
        self._can_hold = environment.identity.certificate.is_dialable
        self._timing = environment.identity.timing
        self._history = history
        self._freshness = freshness
        self._last_round = 0  # the last final one that has been considered
        self._last_height = BOOTSTRAP_HEIGHT
        self._departed = NO_PEERS  # removed or leaving
        self._handover_view: tuple[PeerSet, PeerSet] | None = None
        self._absence_times: dict[int, float] = {}  # since when the decisions omit each peer
        # A change of the reachable peers rarely gives this peer new assignments. So these rounds
        # are reviewed one at a time, and queued only if they have some.
        self._review_rounds: list[int] = []
        self._review_view: tuple[PeerSet, PeerSet] | None = None
        self._review_time = self._clock.now
        self.handle_decisions(ended_store=None)

    @property
    def _retained_rounds(self) -> range:
        return range(self._history.first_retained_round, self._history.last_final_round + 1)

    @property
    def has_handover_work(self) -> bool:
        return any(map(self._may_need_handover, self.rounds))

    def handle_decisions(self, ended_store: VoteStore | None) -> bool:
        """Queue the new heights. Return whether departures have changed this peer's assignments."""
        if not self._can_hold:
            return False
        history, epoch, retained = self._history, self._history.epoch, self._retained_rounds
        self.rounds = {
            height: number
            for height, number in self.rounds.items()
            if retained.start <= number <= self._last_round or number == epoch.round_number
        }
        for height in history.list_heights(epoch.round_number):
            if height > self._last_height and not self._is_fresh(height):
                self.rounds[height] = epoch.round_number
        new_rounds = range(max(retained.start, self._last_round + 1), retained.stop)
        if ended_store is not None and self._has_enough_fragments(ended_store):
            self._add_rounds(new_rounds, skipped_height=ended_store.epoch.height)
        else:
            self._add_rounds(new_rounds)
        self._last_round, self._last_height = history.last_final_round, epoch.height

        departed = PeerSet.from_indices(epoch.registry.removed) | epoch.layout.leaving
        # While peers are leaving, a new placement changes who takes their fragments.
        view = (epoch.registry.indices, epoch.layout.placement.reachable)
        is_handover = bool(
            departed - self._departed or (epoch.layout.leaving and view != self._handover_view)
        )
        if is_handover:
            self.handover_round, self._deferred_heights = history.last_final_round, set()
            self._add_rounds(retained)
        self._departed, self._handover_view = departed, view
        self._absence_times = {
            peer: self._absence_times.get(peer, self._clock.now) for peer in epoch.layout.absent
        }
        return is_handover

    def postpone_height(self, height: int) -> None:
        self.rounds[height] = self.rounds.pop(height)

    def defer_height(self, height: int, assignments: list[Assignment]) -> bool:
        """Postpone `height` once, and return True, if its cells can spare the leaving peers.

        Otherwise a removal would wait for each peer that is refilling an empty disk.
        """
        if not (assignments and self._may_need_handover(height)):
            return False
        absent = self._find_absent_peers()
        if any(len(c.rule.members - absent) < c.required_fragment_count for c, _ in assignments):
            return False
        self._deferred_heights.add(height)
        self.postpone_height(height)
        return True

    def list_assignments(self, epoch: Epoch) -> list[Assignment]:
        is_open = epoch.round_number > self._history.last_final_round
        if is_open and self._is_fresh(epoch.height):
            return []
        if is_open:
            return self._list_own_assignments(epoch)
        absent = self._find_absent_peers()
        needed = self._list_needed_assignments(epoch, absent)
        return needed + self._list_repairer_assignments(epoch, absent)

    def check_timeouts(self) -> None:
        if not (self._absence_times or self._departed):
            return
        if not self._clock.check_deadline(self._review_time):
            return
        history, absent = self._history, self._find_absent_peers()
        view = (history.epoch.layout.reachable, absent)
        if not self._review_rounds and view != self._review_view:
            self._review_view = view
            self._review_rounds = list(self._retained_rounds) if absent else []
        interval = self._timing.repair_interval_seconds
        if not self._review_rounds:
            interval = max(interval, self._timing.heartbeat_interval_seconds)
        elif (number := self._review_rounds.pop()) in self._retained_rounds:
            height = history.get_last_height(number)
            if self._list_repairer_assignments(history.build_epoch(height), absent):
                self.rounds.setdefault(height, number)
        self._review_time = self._clock.now + interval
        self._clock.schedule_check(self._review_time)

    def _may_need_handover(self, height: int) -> bool:
        return (
            bool(self._history.epoch.layout.leaving)
            and self.rounds[height] <= self.handover_round
            and height not in self._deferred_heights
        )

    def _add_rounds(self, rounds: range, skipped_height: int | None = None) -> None:
        for number in reversed(rounds):
            if (height := self._history.get_last_height(number)) != skipped_height:
                self.rounds.setdefault(height, number)

    def _is_fresh(self, height: int) -> bool:
        return self._freshness.get_acceptor_status(height) is AcceptorStatus.FRESH

    def _has_enough_fragments(self, store: VoteStore) -> bool:
        """A fresh process has lost nothing: the votes that it lacks were admitted without it.

        But if it lacks many, there was an outage, and other holders have two fragments of those.
        """
        for cell, index in self._list_own_assignments(store.epoch):
            if (closed_set := store.get_closed_set(cell.index)) is None:
                return False
            missing_count = sum(store.get_fragment(*v, index) is None for v in closed_set.items())
            spare_count = len(cell.holders) - cell.required_fragment_count
            if missing_count > (spare_count if self._is_fresh(store.epoch.height) else 0):
                return False
        return True

    def _list_needed_assignments(self, epoch: Epoch, absent: PeerSet) -> list[Assignment]:
        """Omit a cell in which this peer was one of a few unreachable holders.

        Its votes have the fragments that their admission required, and each further one can cost
        the rebuild of a whole vote.
        """
        reachable = self._history.get_decision(epoch.height).reachable - absent
        return [
            (cell, index)
            for cell, index in self._list_own_assignments(epoch)
            if self._index in reachable
            or len(cell.rule.members & reachable) < cell.required_fragment_count
        ]

    def _find_absent_peers(self) -> PeerSet:
        limit = self._clock.now - self._timing.repair_delay_seconds
        absent = (peer for peer, time in self._absence_times.items() if time <= limit)
        return PeerSet.from_indices(absent) | self._departed

    def _list_own_assignments(self, epoch: Epoch) -> list[Assignment]:
        cell = epoch.layout.get_cell(self._index)
        if cell is None or self._index not in cell.rule.members:
            return []
        return [(cell, cell.holders.index(self._index))]

    def _list_repairer_assignments(self, epoch: Epoch, absent: PeerSet) -> list[Assignment]:
        if not absent:
            return []
        current, old = self._history.epoch.layout, epoch.layout
        cell_indices = current.list_repair_cells(
            self._index, epoch.height, old.placement, REPAIRER_CHOICE_COUNT
        )
        return [
            (cell, fragment_index)
            for cell in map(old.cells.__getitem__, cell_indices)
            for fragment_index, peer in assign_repairers(
                current, epoch.height, cell, absent
            ).items()
            if peer == self._index
        ]
