"""Keeps searching for lost closed sets and votes, since an outbound-only voter may return.

It searches for one value at a time, and a round stays lost until everything of it is found.
"""

from collections.abc import Container, Mapping

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.dispersal import FragmentKey
from tallynet.protocol.roles.maintenance.repair_budget import RepairBudget
from tallynet.protocol.services.tallying.height_states import HeightStates

_Value = int | FragmentKey  # the cell index of a closed set, or a fragment


class LossProbe:
    def __init__(
        self,
        environment: Environment,
        history: History,
        height_states: HeightStates,
    ) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._history = history
        self._height_states = height_states
        self._budget = RepairBudget(environment)
        self._cells: dict[int, set[int]] = {}  # by height: the cells whose closed sets are lost
        self._height = 0  # of the last search
        self._value: _Value | None = None  # of the search in progress
        self._search_counts: dict[int, int] = {}  # by height
        self._retry_time = self._clock.now

    def add_lost_cell(self, height: int, cell_index: int) -> None:
        self._cells.setdefault(height, set()).add(cell_index)

    def retain_heights(self, heights: Container[int]) -> None:
        self._cells = {h: cells for h, cells in self._cells.items() if h in heights}
        self._search_counts = {h: n for h, n in self._search_counts.items() if h in heights}

    def find_recovered_height(self, lost: Mapping[int, set[FragmentKey]]) -> int | None:
        """Return a height of `lost` to repair again. Remove recovered fragments from its sets."""
        height, value = self._height, self._value
        if value is not None and not (height in lost and value in self._get_values(lost, height)):
            self._end_search()
        if self._value is None:
            if not (lost and self._budget.check_pause()):
                return None
            if not self._clock.check_deadline(self._retry_time):
                return None
            self._height = min(lost, key=lambda height: (height < self._height, height))
            self._value = self._select_value(lost)
        height, value = self._height, self._value
        is_found = value is not None and self._search_value(value)
        if is_found is None and not self._budget.is_transfer_overdue:
            self._budget.continue_transfer()
            return None
        self._end_search()
        if not is_found:
            self._height += 1
            self._retry_time = self._clock.now + self._timing.repair_interval_seconds
            return None
        if isinstance(value, tuple):
            lost[height].remove(value)
            return None if self._get_values(lost, height) else height
        del self._cells[height]
        return height

    def _end_search(self) -> None:
        self._value = None
        self._budget.end_transfer()

    def _get_values(
        self, lost: Mapping[int, set[FragmentKey]], height: int
    ) -> set[int] | set[FragmentKey]:
        return self._cells.get(height) or lost[height]

    def _select_value(self, lost: Mapping[int, set[FragmentKey]]) -> _Value | None:
        """Take the values of outbound-only voters in turn. Every server has answered already."""
        history, height = self._history, self._height
        registry = history.epoch.registry
        phones = registry.indices - registry.servers
        values: list[_Value]
        if height in self._cells:
            batch = self._height_states.get_store(height).custody.read_batch()
            phones &= NO_PEERS if batch is None else batch.voters
            values = [*sorted(self._cells[height])] if phones else []
        else:
            keys = sorted(key for key in lost[height] if key[0] in phones)
            connected = [
                key for key in keys if self._height_states.connections.is_connected(key[0])
            ]
            values = [*(connected or keys)]
        count = self._search_counts[height] = self._search_counts.get(height, -1) + 1
        return values[count % len(values)] if values else None

    def _search_value(self, value: _Value) -> bool | None:
        """Return whether `value` is in the store, or None while the search continues."""
        store = self._height_states.get_store(self._height)
        if isinstance(value, int):
            cell = store.epoch.layout.cells[value]
            if store.fetch_closed_set(cell) is not None:
                return True
            if store.get_silent_sources(cell) is None:
                return None
            store.discard_paced_search(cell)
            return False
        if store.get_fragment(*value) is not None:
            return True
        if (state := self._height_states.get_state(self._height)) is None:
            return False
        return state.reconstruction.restore_fragment(*value)
