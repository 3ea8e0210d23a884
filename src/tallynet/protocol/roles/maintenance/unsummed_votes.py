"""Which rounds have votes that are in no recorded sum, and may lack full redundancy.

No peer copies a vote. Such a round is *missing* until a fold has replaced its votes. A final round
is folded anyway. For the open one, this server asks for a renewal: a `Checkpoint` that lists the
current votes, and after which the proposer folds all batches. Only the status and the removal of
servers depend on this. See journal/decisions/votes-are-folded.md.
"""

import math

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.redundancy import is_cell_too_small
from tallynet.protocol.placement.vote_redundancy import HolderSets, VoteRedundancy
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.replication.freshness import Freshness


class UnsummedVotes:
    def __init__(self, environment: Environment, history: History, freshness: Freshness) -> None:
        self._index = environment.identity.index
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._history = history
        self._freshness = freshness
        self._holders: dict[int, HolderSets] = {}  # by height, for all of its cells
        self._final_cells: dict[int, dict[int, PeerSet]] = {}  # by final round, then by height
        self._examined_height = 0  # at which the next five fields are valid
        self._rounds: dict[int, dict[int, PeerSet]] = {}  # the same, with the open round
        self._redundancy: VoteRedundancy | None = None
        self._weak_heights: dict[int, bool] = {}  # whether the chain shows a lack of redundancy
        self._small_cell_rounds: list[int] | None = None
        self._renewal_height = 0  # of the open round's last renewal
        self._wait = (0, math.inf)  # a height, and since when it has needed a renewal

    @property
    def is_renewal_due(self) -> bool:
        """Most heights end within the delay, and need no checkpoint."""
        height, start_time = self._wait
        deadline = start_time + self._timing.takeover_delay_seconds
        return height == self._history.height and self._clock.check_deadline(deadline)

    def check_timeouts(self) -> None:
        epoch = self._history.epoch
        if self._wait[0] == epoch.height:
            return
        heights = self._get_rounds().get(epoch.round_number, {}) if epoch.ledger.batches else {}
        if self._is_current_height_degraded() or any(
            height > self._renewal_height and self._is_degraded(epoch.round_number, height)
            for height in heights
        ):
            self._wait = (epoch.height, self._clock.now)
            self._clock.schedule_check(self._clock.now + self._timing.takeover_delay_seconds)

    def list_missing_rounds(self) -> list[int]:
        """Return them for the case that every silent server still has its disk."""
        rounds = [
            number
            for number, heights in self._get_rounds().items()
            if any(self._is_degraded(number, height) for height in heights)
        ]
        return rounds + [self._history.epoch.round_number] * self._is_current_height_degraded()

    def list_small_cell_rounds(self) -> list[int]:
        """Return the rounds with a listed vote of which a random loss can take all holders."""
        layout, rounds = self._history.epoch.layout, self._get_rounds()
        if self._small_cell_rounds is None:
            self._small_cell_rounds = [
                number
                for number, heights in rounds.items()
                if any(
                    is_cell_too_small(layout, len(holders))
                    for height in heights
                    for holders in self._get_listed_holders(number, height).cells.values()
                )
            ]
        return self._small_cell_rounds

    def list_rounds_before(self, stop_height: int) -> list[int]:
        """Return the rounds that have unsummed votes of a height below `stop_height`."""
        return [n for n, heights in self._get_rounds().items() if min(heights) < stop_height]

    def is_blocked(self, round_number: int, silent: PeerSet) -> bool:
        """Return whether some cell of the round has too few holders for a fold without `silent`."""
        available = self._history.epoch.registry.indices - silent
        for height in self._get_rounds()[round_number]:
            stored = self._get_listed_holders(round_number, height)
            if any(
                holders & silent and len(holders & available) < stored.slice_count
                for holders in stored.cells.values()
            ):
                return True
        return False

    def find_essential_holders(self, silent: PeerSet) -> tuple[int, PeerSet] | None:
        """Return the first round that has full redundancy only with some of `silent`, and those."""
        epoch = self._history.epoch
        heights = [
            (number, self._get_listed_holders(number, height))
            for number, heights in self._get_rounds().items()
            for height in heights
        ]
        # Any cell of the current height may have votes.
        for number, stored in (*heights, (epoch.round_number, self._get_holders(epoch.height))):
            cells = {index: peers for index, peers in stored.cells.items() if peers & silent}
            holders = self._get_redundancy().find_weak_cell(stored._replace(cells=cells), silent)
            if holders is not None:
                return number, holders & silent
        return None

    def _is_current_height_degraded(self) -> bool:
        epoch = self._history.epoch
        if not BOOTSTRAP_HEIGHT < epoch.height <= self._freshness.degraded_height:
            return False
        cell = epoch.layout.get_cell(self._index)
        return cell is not None and self._index in cell.rule.members

    def _is_degraded(self, round_number: int, height: int) -> bool:
        if height not in self._weak_heights:
            stored = self._get_listed_holders(round_number, height)
            self._weak_heights[height] = self._get_redundancy().find_weak_cell(stored) is not None
        if self._weak_heights[height] or height > self._freshness.degraded_height:
            return self._weak_heights[height]
        cells = self._get_listed_holders(round_number, height).cells
        return any(self._index in holders for holders in cells.values())

    def _get_redundancy(self) -> VoteRedundancy:
        if self._redundancy is None:
            self._redundancy = VoteRedundancy(
                self._history.epoch.layout, self._history.recently_reachable
            )
        return self._redundancy

    def _get_holders(self, height: int) -> HolderSets:
        if height not in self._holders:
            history = self._history
            stored = HolderSets.from_layout(layout := history.load_epoch(height).layout)
            if height < history.height:
                absent = layout.placement.servers - history.get_decision(height).reachable
                stored = stored._replace(absent=absent)
            self._holders[height] = stored
        return self._holders[height]

    def _get_listed_holders(self, round_number: int, height: int) -> HolderSets:
        stored, indices = self._get_holders(height), self._rounds[round_number][height]
        return stored._replace(cells={index: stored.cells[index] for index in indices})

    def _get_rounds(self) -> dict[int, dict[int, PeerSet]]:
        """Return the nonempty cells of each unsummed batch, without those of lost rounds."""
        history, epoch = self._history, self._history.epoch
        if self._examined_height == epoch.height:
            return self._rounds
        self._holders.pop(self._examined_height, None)  # it is decided now
        self._examined_height, self._redundancy, self._weak_heights = epoch.height, None, {}
        self._small_cell_rounds = None
        self._final_cells = {
            number: self._final_cells.get(number) or self._list_batch_cells(number)
            for number in history.list_unstored_rounds()
            if number not in history.lost_rounds
        }
        self._rounds = dict(self._final_cells)
        if open_cells := self._list_batch_cells(epoch.round_number):
            self._rounds[epoch.round_number] = open_cells
        decided = reversed(range(min(open_cells, default=epoch.height), epoch.height))
        self._renewal_height = next(filter(history.is_renewal, decided), 0)
        heights = {height for cells in self._rounds.values() for height in cells}
        self._holders = {h: stored for h, stored in self._holders.items() if h in heights}
        return self._rounds

    def _list_batch_cells(self, round_number: int) -> dict[int, PeerSet]:
        cells: dict[int, PeerSet] = {}
        for batch in self._history.get_ledger(round_number).batches:
            cells[batch.height] = cells.get(batch.height, NO_PEERS) | batch.nonempty_cells
        return cells
