"""The votes in this holder's log of the open attempt whose fragments have not reached it.

That happens to a holder that was cut off or paused while its cell admitted them.
"""

import math
from collections.abc import Iterable

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.dispersal import FragmentKey
from tallynet.protocol.records.cell_log import CellStateCache
from tallynet.protocol.replication.acceptors import CELL_LOG, read_acceptor_state
from tallynet.protocol.services.tallying.height_states import HeightStates


class MissedVotes:
    def __init__(
        self, environment: Environment, disk: Disk, history: History, height_states: HeightStates
    ) -> None:
        self._index = environment.identity.index
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._disk = disk
        self._history = history
        self._height_states = height_states
        self._states = CellStateCache()
        self._check_time = -math.inf
        self._missing: tuple[int, set[FragmentKey]] = (0, set())  # the last check's height and keys
        self._lost: tuple[int, set[FragmentKey]] = (0, set())

    def find_missing_round(self) -> int | None:
        return self._history.epoch.round_number if self._list_missing_fragments() else None

    def check_votes(self) -> bool:
        """Return whether a fragment has been missing for too long to be in transit."""
        if self._clock.now < self._check_time:
            return False
        self._check_time = self._clock.now + self._timing.max_request_gap_seconds
        (height, previous), missing = self._missing, self._list_missing_fragments()
        self._missing = (self._history.height, missing)
        return height == self._history.height and bool(previous & missing)

    def exclude_lost(self, height: int, keys: Iterable[FragmentKey]) -> None:
        if height == self._history.height:
            self._lost = (height, set(keys))

    def _list_missing_fragments(self) -> set[FragmentKey]:
        epoch = self._history.epoch
        cell = epoch.layout.get_cell(self._index)
        if cell is None or self._index not in cell.rule.members:
            return set()
        entries = read_acceptor_state(self._disk, epoch.height, CELL_LOG).log.entries
        state, index = self._states.compute_state(entries), cell.holders.index(self._index)
        store = self._height_states.get_store(epoch.height)
        keys = {(*vote, index) for vote in state.admissions.items()}
        keys -= self._lost[1] if self._lost[0] == epoch.height else set()
        return {key for key in keys if not store.has_fragment(*key)}
