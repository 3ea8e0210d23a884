"""A few servers, the *vote id replicas*, store the vote ids of a summed or expired batch."""

import math
from collections.abc import Callable, Iterator

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.vote_ids import (
    is_round_archived,
    read_vote_ids,
    record_archived_round,
    write_vote_ids,
)
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.repairers import VOTE_ID_REPLICA_COUNT, iterate_vote_id_replicas
from tallynet.protocol.roles.maintenance.repair_backfill import Backfill
from tallynet.protocol.roles.maintenance.repair_budget import MIN_POLL_INTERVAL_SECONDS
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.protocol.services.tallying.vote_store import VoteStore

IDS_PER_STEP, LOADED_HEIGHTS_PER_STEP = 10_000, 8


class VoteIdRepair(Backfill):
    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        history: History,
        height_states: HeightStates,
        get_handover_height: Callable[[], int],
    ) -> None:
        super().__init__(environment)
        self._index = environment.identity.index
        self._disk = disk
        self._history = history
        self._height_states = height_states
        self._get_handover_height = get_handover_height
        self._unsynced_rounds: list[int] = []
        self._repairers = history.epoch.layout.repairers
        self._sums = dict(history.recorded_sums)
        self._first_round = history.first_retained_round
        self._complete_heights: dict[int, set[int]] = {}  # by round, for the last ones examined
        self._was_complete = False  # at the last check
        self._report_time = -math.inf

    def find_reported_round(self) -> int | None:
        """Omit the fetch that follows each sum: the holders keep their closed sets meanwhile.

        With fast rounds, some vote id replica would otherwise always report a round.
        """
        if self._clock.now < self._report_time:
            return min(self.list_blocked_rounds(), default=None)
        return self.find_missing_round()

    def needs_leaving_peers(self) -> bool:
        number, stop_height = self.find_missing_round(), self._get_handover_height()
        return number is not None and self._history.list_heights(number).start < stop_height

    def check_timeouts(self) -> None:
        super().check_timeouts()
        self._was_complete = self.find_missing_round() is None

    def handle_decisions(self) -> None:
        history, sums = self._history, self._history.recorded_sums
        if self._was_complete:
            self._report_time = self._clock.now + self._timing.demand_lease_seconds
        self._was_complete = False
        summed = (number for number, stored in sums.items() if self._sums.get(number) != stored)
        for number in (*summed, *range(self._first_round, history.first_retained_round)):
            self._restart_round(number)
        self._sums, self._first_round = dict(sums), history.first_retained_round
        previous, current = self._repairers, self._history.epoch.layout.repairers
        self._repairers = current
        if current - previous:  # a server that was absent may have what the others lack
            self.restart_searches(includes_lost=True)
        had_all_rounds = self._index in previous and len(previous) <= VOTE_ID_REPLICA_COUNT
        if current != previous and not had_all_rounds:
            self._cursor, self._report_time = 1, -math.inf

    def _get_stop_round(self) -> int:
        return max(self._history.first_retained_round - 1, *self._sums, 0) + 1

    def _has_round(self, number: int) -> bool:
        return not self._find_missing_voters(number)

    def _fetch_round(self, number: int) -> None:
        removed, id_count = self._history.epoch.registry.removed, 0
        for store, cells in self._list_missing_cells(number):
            sets = [store.fetch_closed_set(cell) or store.get_partial_set(cell) for cell in cells]
            height = store.epoch.height
            stored = read_vote_ids(self._disk, height) if any(sets) else {}
            ids = (item for items in sets for item in items.items())
            if added := {v: item for v, item in ids if v not in removed and v not in stored}:
                write_vote_ids(self._disk, height, stored | added)
                self._budget.record_progress()
                self._unsynced_rounds.append(number)
                self._disk.call_after_sync(lambda: self._unsynced_rounds.remove(number))
                self._clock.schedule_check(self._clock.now)
                if (id_count := id_count + len(added)) >= IDS_PER_STEP:
                    return

    def _end_transfer(self, number: int) -> None:
        """Keep the ids that a failed search has found."""
        self._fetch_round(number)

    def _get_silent_sources(self, number: int) -> PeerSet | None:
        silent = NO_PEERS
        if not all(map(self._height_states.is_loaded, self._find_missing_voters(number))):
            return None
        for store, cells in self._list_missing_cells(number):
            for cell in cells:
                if (peers := store.get_silent_sources(cell)) is None:
                    return None
                silent |= peers
        return silent

    def _discard_search(self, number: int) -> None:
        for height in self._history.list_heights(number):
            self._height_states.unload_height(height)

    def _get_required_sources(self) -> PeerSet:
        """A server that is absent keeps what it has, and is asked when it returns."""
        layout = self._history.epoch.layout
        return layout.placement.servers & (layout.reachable | layout.leaving)

    def _list_unsynced_rounds(self) -> list[int]:
        """Omit a round that has just expired: its closed sets stay until its row is fsynced."""
        return self._unsynced_rounds

    def _find_missing_voters(self, number: int) -> dict[int, PeerSet]:
        """Return them by the height of their batch."""
        history, registry = self._history, self._history.epoch.registry
        missing = {}
        is_expired = number < history.first_retained_round
        if not (is_expired or number in self._sums):
            return {}
        if is_round_archived(self._disk, history, number):
            return {}
        ledger = history.get_ledger(number)
        if number not in self._complete_heights:
            self._complete_heights = dict([*self._complete_heights.items()][-2:]) | {number: set()}
        complete, kept = self._complete_heights[number], registry.indices | registry.expired
        batches = ledger.summed_batches + (ledger.batches if is_expired else ())
        batches = tuple(batch for batch in batches if not batch.is_recovered)
        for batch in batches:
            if batch.height not in complete and self._index in iterate_vote_id_replicas(
                history.epoch.layout, batch.height
            ):
                stored = read_vote_ids(self._disk, batch.height)
                if len(stored) < len(batch.voters) and (
                    voters := (batch.voters & kept) - PeerSet.from_indices(stored)
                ):
                    missing[batch.height] = voters
                else:
                    complete.add(batch.height)
        heights = [batch.height for batch in batches]
        if ledger.is_final and (is_expired or not ledger.batches) and complete.issuperset(heights):
            record_archived_round(self._disk, history, number, heights)
        return missing

    def _list_missing_cells(self, number: int) -> Iterator[tuple[VoteStore, list[Cell]]]:
        """A store stays loaded during its search, so repeated calls reach every height.

        A source loads all requested heights in one event, so few ids are awaited at a time.
        """
        load_count = awaited_id_count = 0
        for height, voters in self._find_missing_voters(number).items():
            is_loaded = self._height_states.is_loaded(height)
            load_count += not is_loaded
            is_full = load_count > LOADED_HEIGHTS_PER_STEP or awaited_id_count >= IDS_PER_STEP
            if is_full and not is_loaded:
                self._clock.schedule_check(self._clock.now + MIN_POLL_INTERVAL_SECONDS)
                continue
            store = self._height_states.get_store(height)
            yield store, (cells := [c for c in store.epoch.layout.cells if c.voters & voters])
            if not all(store.get_closed_set(c.index) or store.has_search_ended(c) for c in cells):
                awaited_id_count += len(voters)
