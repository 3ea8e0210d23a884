"""The heights of which this peer may lack fragments, and what it is assigned of each.

A height is queued when it is decided, at each start, and whenever a decision changes the servers.
An examination then computes this peer's share, and ends the entry if that is known to be stored.
"""

from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.custody import Custody, get_repair_view
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.interface import Table
from tallynet.protocol.placement.repairers import SMALL_RING_SIZE, RepairView
from tallynet.protocol.records.batch import Batch
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.maintenance.repair_budget import RepairBudget
from tallynet.protocol.roles.maintenance.share_confirmations import ShareConfirmations
from tallynet.protocol.roles.maintenance.silent_servers import SilentServers
from tallynet.protocol.services.tallying.vote_store import VoteStore
from tallynet.tally.erasure import MAXIMUM_FRAGMENT_COUNT

# The CPU time to build the layout of one height, and the limit for one batch of examinations.
LAYOUT_SECONDS = 0.0003
LAYOUT_SECONDS_PER_PEER = 1e-6
EXAMINATION_BATCH_SECONDS = 0.05

Assignment = tuple[int, int]  # of each vote of this cell, this peer stores this fragment index
Assignments = frozenset[Assignment]


class RepairQueue:
    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        history: History,
        freshness: Freshness,
        confirmations: ShareConfirmations,
        silent_servers: SilentServers,
    ) -> None:
        self.rounds: dict[int, int] = {}  # by height, in the order of their repair
        # For the heights of `rounds` that are examined: the assignments that are not yet stored.
        self.assignments: dict[int, Assignments] = {}
        self._stored: dict[int, Assignments] = {}  # by listed height: fsynced, or proven lost
        self._index = environment.identity.index
        self._can_hold = environment.identity.certificate.is_dialable
        self._disk = disk
        self._history = history
        self._freshness = freshness
        self._confirmations = confirmations
        self._silent_servers = silent_servers
        self._budget = RepairBudget(environment)
        self._last_round = 0  # the last final one that has been considered
        self._open_batches: dict[int, Batch] = {}  # of the open round, by height
        self._last_height = BOOTSTRAP_HEIGHT
        self._view: RepairView | None = None
        self.handle_decisions(ended_store=None)

    def handle_decisions(self, ended_store: VoteStore | None) -> None:
        if not self._can_hold:
            return
        history, epoch = self._history, self._history.epoch
        retained = range(history.first_retained_round, history.last_final_round + 1)
        for height, number in list(self.rounds.items()):
            if not (retained.start <= number <= self._last_round or number == epoch.round_number):
                self._remove_height(height)
        first_height = history.list_heights(retained.start).start
        self._stored = {h: items for h, items in self._stored.items() if h >= first_height}
        if epoch.height > self._last_height and not self._is_fresh(epoch.height):
            self.rounds[epoch.height] = epoch.round_number
        if ended_store is not None and self._has_own_fragments(ended_store):
            self._stored[ended_store.epoch.height] = self._list_own_assignments(ended_store.epoch)
        view = get_repair_view(history)
        first_round = self._last_round + 1 if view == self._view else retained.start
        open_batches = {item.height: item for item in epoch.ledger.batches if not item.is_recovered}
        for height, batch in open_batches.items():
            if batch != self._open_batches.get(height) or view != self._view:
                self._add_height(height, epoch.round_number)
        self._open_batches = open_batches
        for number in reversed(range(max(retained.start, first_round), retained.stop)):
            for height in history.list_batch_heights(number):
                self._add_height(height, number)
        for height, number in list(self.rounds.items()):
            is_summed = number in history.recorded_sums and not history.needs_votes(number, height)
            is_released = number == epoch.round_number and height not in (
                epoch.height,
                *open_batches,
            )
            if is_summed or is_released:
                self._remove_height(height)
        self._last_round, self._last_height = history.last_final_round, epoch.height
        self._view = view

    def is_listed(self, height: int) -> bool:
        """Return whether a ledger has the closed sets of `height`, which is one of `rounds`."""
        return self.rounds[height] <= self._last_round or height in self._open_batches

    def add_open_height(self) -> None:
        epoch = self._history.epoch
        if epoch.height > BOOTSTRAP_HEIGHT:
            self.rounds.setdefault(epoch.height, epoch.round_number)
            self.assignments.setdefault(epoch.height, self._list_own_assignments(epoch))

    def postpone_height(self, height: int) -> None:
        self.rounds[height] = self.rounds.pop(height)

    def record_stored(self, height: int, assignments: Assignments) -> None:
        """End the entry of `height`, whose `assignments` are what this peer lacked."""
        if self.is_listed(height):
            self._stored[height] = self._stored.get(height, frozenset()) | assignments
        self._remove_height(height)

    def repeat_height(self, height: int) -> None:
        """Check the disk again for a listed, retained `height`."""
        self._stored.pop(height, None)
        self._add_height(height, self._history.get_decision(height).round_number)

    def examine_heights(self) -> None:
        if len(self.assignments) == len(self.rounds) or not self._budget.check_pause():
            return
        peer_count = len(self._history.epoch.registry.members)
        seconds = LAYOUT_SECONDS + LAYOUT_SECONDS_PER_PEER * peer_count
        heights = [height for height in self.rounds if height not in self.assignments]
        batch = heights[: max(1, int(EXAMINATION_BATCH_SECONDS / seconds))]
        for height in batch:
            assignments = self._list_assignments(self._history.load_epoch(height))
            if missing := assignments - self._stored.get(height, frozenset()):
                self.assignments[height] = missing
            else:
                self._remove_height(height)
        if len(batch) < len(heights):
            self._budget.end_transfer(seconds * len(batch))

    def _add_height(self, height: int, round_number: int) -> None:
        self.rounds.setdefault(height, round_number)
        self.assignments.pop(height, None)

    def _remove_height(self, height: int) -> None:
        del self.rounds[height]
        self.assignments.pop(height, None)

    def _is_fresh(self, height: int) -> bool:
        return self._freshness.get_acceptor_status(height) is AcceptorStatus.FRESH

    def _has_own_fragments(self, store: VoteStore) -> bool:
        """Return whether `store` is listed, and complete on the fsynced disk."""
        height = store.epoch.height
        return (
            store.custody.is_listed
            and self._disk.is_synced(Table.FRAGMENT, height)
            and self._disk.is_synced(Table.CLOSED_SET, height)
            and all(
                (closed_set := store.get_closed_set(cell_index)) is not None
                and all(store.has_fragment(*vote, index) for vote in closed_set.items())
                for cell_index, index in self._list_own_assignments(store.epoch)
            )
        )

    def _list_assignments(self, epoch: Epoch) -> Assignments:
        own = self._list_own_assignments(epoch)
        if not self.is_listed(epoch.height):
            return frozenset() if self._is_fresh(epoch.height) else own
        custody, view = Custody(self._history, epoch), get_repair_view(self._history)
        cell_indices = set(range(len(epoch.layout.cells)))
        if len(view.ring) > SMALL_RING_SIZE:
            cell_indices = {cell_index for cell_index, _ in own}.union(
                view.layout.list_repair_cells(
                    self._index,
                    epoch.height,
                    epoch.layout.placement,
                    view.ring_depth,
                    MAXIMUM_FRAGMENT_COUNT,
                )
            )
        batches = self._history.get_ledger(epoch.round_number).batches
        listed_cells = {  # an abort may have released the others
            index
            for batch in batches
            if batch.height == epoch.height and not batch.is_recovered
            for index in batch.closed_set_checksums
        }
        cells = (epoch.layout.cells[cell_index] for cell_index in cell_indices & listed_cells)
        stored = {cell: custody.get_stored_fragments(cell) for cell in cells}
        if epoch.round_number <= self._last_round:
            self._confirmations.set_assignments(epoch, stored)
        self._silent_servers.set_fragment_peers(epoch, stored)
        missed = self._list_missed_assignments(epoch, view)
        return frozenset(item for item in missed if item[0] in listed_cells).union(
            (cell.index, fragment_index)
            for cell, peers in stored.items()
            for fragment_index, peer in peers.items()
            if peer == self._index
        )

    def _list_missed_assignments(self, epoch: Epoch, view: RepairView) -> Assignments:
        """A holder that has returned does not wait for a decision that lists it."""
        if self._index in view.available | view.layout.leaving:
            return frozenset()
        informed = view.present & self._history.get_decision(epoch.height).reachable
        cells = epoch.layout.cells
        return frozenset(
            (index, fragment_index)
            for index, fragment_index in self._list_own_assignments(epoch)
            if len(cells[index].rule.members & informed) < cells[index].required_fragment_count
        )

    def _list_own_assignments(self, epoch: Epoch) -> Assignments:
        cell = epoch.layout.get_cell(self._index)
        if cell is None or self._index not in cell.rule.members:
            return frozenset()
        return frozenset([(cell.index, cell.holders.index(self._index))])
