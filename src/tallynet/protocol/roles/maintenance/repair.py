"""Background work that keeps old rounds readable under churn.

It fetches the labels of rounds that this peer missed, and recreates the fragments of retained
rounds that this peer has lost, or whose holder has been absent for long.
"""

from collections import Counter, deque
from itertools import islice

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.placement.layout import Cell, Layout
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.protocol.services.tallying.vote_store import REPAIRER_CHOICE_COUNT

# Repair shares the links with rounds, so a peer requests this many fragments of a cell at a time.
MAX_CONCURRENT_VOTE_COUNT = 8


class Repair:
    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        history: History,
        labels: LabelStore,
        height_states: HeightStates,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._disk = disk
        self._history = history
        self._labels = labels
        self._height_states = height_states
        self._backfill_time = self._clock.now
        self._next_time = self._clock.now + self._timing.repair_interval_seconds
        # The round that was examined last. A process begins with those that its peer has missed.
        self._round_number = history.last_final_round
        self._assignments: list[tuple[Cell, int]] = []  # of that round, still to be repaired
        # Rounds that need nothing from this peer while the layout and the absent peers stay equal.
        self._verified_rounds: set[int] = set()
        self._verified_view: tuple[Layout, PeerSet] | None = None
        self._round_samples = deque([(self._clock.now, 0)])  # (time, last final round)
        self._absence_times: dict[int, float] = {}  # since when the decisions omit each peer

    def check_timeouts(self) -> None:
        self._backfill_labels()
        if self._clock.check_deadline(self._next_time):
            self._next_time = self._clock.now + self._timing.repair_interval_seconds
            self._clock.schedule_check(self._next_time)
            self._examine_next_round()
        if self._assignments:
            self._repair_assignments()

    def _backfill_labels(self) -> None:
        """Fetch one round per tick, oldest first, so that each can come as a delta."""
        round_number = self._labels.find_missing_round()
        if round_number is not None and self._clock.check_deadline(self._backfill_time):
            self._backfill_time = self._clock.now + self._timing.tick_interval_seconds
            self._clock.schedule_tick()
            self._labels.fetch_labels(round_number)

    def _examine_next_round(self) -> None:
        history = self._history
        view = (history.epoch.layout, self._find_absent_peers())
        if view != self._verified_view:
            self._verified_view, self._verified_rounds = view, set()
        retained = range(history.first_retained_round, self._find_settled_round() + 1)
        self._verified_rounds &= set(retained)
        self._assignments = []
        if rounds := [number for number in retained if number not in self._verified_rounds]:
            self._round_number = next((n for n in rounds if n > self._round_number), rounds[0])
            epoch = history.build_epoch(history.list_heights(self._round_number)[-1])
            self._assignments = self._list_own_assignments(epoch, absent=view[1])
            if not self._assignments:
                self._verified_rounds.add(self._round_number)

    def _find_settled_round(self) -> int:
        """Return the last round that has been final for `settling_delay_seconds`.

        A holder misses fragments while it is cut off. Repair at that time would fail, and right
        after the partition it would compete with the round that was delayed.
        """
        now, samples = self._clock.now, self._round_samples
        samples.append((now, self._history.last_final_round))
        while len(samples) > 1 and samples[1][0] <= now - self._timing.settling_delay_seconds:
            samples.popleft()
        return samples[0][1]

    def _find_absent_peers(self) -> PeerSet:
        now, epoch = self._clock.now, self._history.epoch
        unreachable = epoch.registry.indices - epoch.layout.reachable
        self._absence_times = {peer: self._absence_times.get(peer, now) for peer in unreachable}
        limit = now - self._timing.repair_delay_seconds
        absent = (peer for peer, time in self._absence_times.items() if time <= limit)
        return PeerSet.from_indices(absent) | PeerSet.from_indices(epoch.registry.removed)

    def _list_own_assignments(self, epoch: Epoch, absent: PeerSet) -> list[tuple[Cell, int]]:
        index, layout = self._index, epoch.layout
        cell_indices = {cell.index} if (cell := layout.get_cell(index)) else set()
        if absent:
            cell_indices.update(
                self._history.epoch.layout.list_repair_cells(
                    index, epoch.height, layout.placement, REPAIRER_CHOICE_COUNT
                )
            )
        assignments = []
        for cell in (layout.cells[cell_index] for cell_index in sorted(cell_indices)):
            if index in cell.rule.members:
                assignments.append((cell, cell.holders.index(index)))
            # As many fragments may be missing as when a vote is admitted.
            if len(cell.rule.members - absent) < cell.required_fragment_count:
                repairers = self._assign_repairers(epoch, cell, absent)
                assignments += [
                    (cell, fragment_index)
                    for fragment_index, repairer in repairers.items()
                    if repairer == index
                ]
        return assignments

    def _assign_repairers(self, epoch: Epoch, cell: Cell, absent: PeerSet) -> dict[int, int]:
        """Give each absent holder's fragment to the candidate with the fewest of the cell."""
        fragment_counts, repairers = Counter(cell.holders), {}
        for fragment_index, holder in enumerate(cell.holders):
            if holder in absent:
                ring = self._history.epoch.layout.iterate_repairers(
                    epoch.height, cell.index, fragment_index
                )
                repairers[fragment_index] = min(
                    islice(ring, REPAIRER_CHOICE_COUNT), key=fragment_counts.__getitem__
                )
                fragment_counts[repairers[fragment_index]] += 1
        return repairers

    def _repair_assignments(self) -> None:
        height = self._history.list_heights(self._round_number)[-1]
        self._assignments = [
            item for item in self._assignments if not self._repair_assignment(height, *item)
        ]
        if self._assignments:
            self._clock.schedule_tick()
        else:
            self._verified_rounds.add(self._round_number)
            self._height_states.get_store(height).save_fragments()
            self._disk.request_sync()

    def _repair_assignment(self, height: int, cell: Cell, fragment_index: int) -> bool:
        """Return whether this peer has fragment `fragment_index` of every counted vote."""
        store = self._height_states.get_store(height)
        if (closed_set := store.fetch_closed_set(cell)) is None:
            return False
        missing = [
            key for key in closed_set.items() if store.get_fragment(*key, fragment_index) is None
        ]
        if missing and (height_state := self._height_states.get_state(height)) is not None:
            self._outbox.count_mark(Mark.FRAGMENT_REPAIRED)
            for voter, vote_id in missing[:MAX_CONCURRENT_VOTE_COUNT]:
                height_state.reconstruction.request_fragment(
                    voter, vote_id, fragment_index, NO_PEERS
                )
        return not missing
