"""Keeps this holder able to count its slices at once when the cell closes.

Each slice has a holder that counts it and a standby, which are its first two holders that are
present. Both fetch what they lack of it during the voting. Toward the end, the standby probes the
other one, and counts the slice too if that one is overdue or much slower. For large votes the links
have no spare capacity, so the standby does nothing. In a long voting, both stream their counts.
See journal/decisions/hedges.md.
"""

import math
from dataclasses import dataclass, field

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import Admissions, VoteId
from tallynet.protocol.services.tallying.height_states import HeightState
from tallynet.protocol.services.tallying.vote_store import VoteStore

# With more holders absent, the cell may be in a minority. The proposer then decides what is redone.
MAX_ABSENT_PERCENT = 40
# A standby probes only if it lacks at most this share of its slice; otherwise it saves no time.
MAX_GAP_PERCENT = 25


@dataclass
class _Assignment:
    executor: int  # this peer, or the holder for which it stands by
    gap_times: dict[tuple[int, VoteId], float] = field(default_factory=dict)  # since when missed


class SliceStandby:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        cell: Cell,
        store: VoteStore,
        state: HeightState,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._cell = cell
        self._store = store
        self._runner = state.runner
        self._counts = state.counts
        self._reconstruction = state.reconstruction
        self._admissions: Admissions = {}
        self._assignments: dict[int, _Assignment] | None = None  # by slice index, once needed
        self._absent = NO_PEERS
        self._activity_time = self._closed_time = self._streaming_time = math.inf

    def set_absent_peers(self, absent: PeerSet) -> None:
        previous, self._absent = self._absent, absent
        if absent & self._cell.rule.members != previous & self._cell.rule.members:
            self._assign_slices()

    def set_admissions(self, admissions: Admissions) -> None:
        self._admissions, self._activity_time = admissions, self._clock.now
        if admissions:
            time = self._clock.now + self._timing.transfer_timeout_seconds
            self._streaming_time = min(self._streaming_time, time)
        if self._assignments is None:
            self._assign_slices()
        self._find_gaps()

    def check_timeouts(self, is_ending: bool) -> None:
        if self._store.get_closed_set(self._cell.index) is not None:
            self._closed_time = min(self._closed_time, self._clock.now)
        # By then an executor that fell silent before the close is overdue.
        end_time = self._closed_time + 2 * self._detector.hedge_timeout_seconds
        if not self._assignments or self._clock.now > end_time:
            return
        for slice_index, assignment in self._assignments.items():
            if not (assignment.executor == self._index or self._store.allows_hedges):
                continue
            self._counts.get_counter(self._cell, slice_index)  # it counts during the voting
            self._fill_gaps(slice_index, assignment)
            if assignment.executor == self._index or (
                is_ending and self._should_replace_executor(assignment)
            ):
                self._runner.start_counting(self._cell.index, slice_index)
            is_active = self._clock.now < self._activity_time + self._timing.demand_lease_seconds
            if is_ending and is_active and self._clock.now >= self._streaming_time:
                self._runner.stream_count(self._cell.index, slice_index, self._admissions)

    def _assign_slices(self) -> None:
        cell, previous = self._cell, self._assignments or {}
        self._assignments = {}
        if 100 * len(self._absent & cell.rule.members) > MAX_ABSENT_PERCENT * len(cell.holders):
            return
        for slice_index in range(cell.slice_count):
            if self._index in (holders := cell.list_slice_holders(slice_index, self._absent)):
                assignment = previous.get(slice_index, _Assignment(holders[0]))
                self._assignments[slice_index] = assignment
                assignment.executor = holders[0]
        self._find_gaps()

    def _find_gaps(self) -> None:
        now = self._clock.now
        for slice_index, assignment in (self._assignments or {}).items():
            assignment.gap_times = {
                vote: assignment.gap_times.get(vote, now)
                for vote in self._admissions.items()
                if not self._store.has_fragment(*vote, slice_index)
            }
            self._clock.schedule_check(now)

    def _fill_gaps(self, slice_index: int, assignment: _Assignment) -> None:
        is_executor = assignment.executor == self._index
        # A vote is admitted before its last fragments arrive. A short round needs no standby.
        delay = (
            self._detector.hedge_timeout_seconds if is_executor else self._timing.pull_delay_seconds
        )
        for vote, time in list(assignment.gap_times.items()):
            if self._store.has_fragment(*vote, slice_index):
                del assignment.gap_times[vote]
            elif (is_executor or self._closed_time == math.inf) and self._clock.check_deadline(
                time + delay
            ):
                self._outbox.count_mark(Mark.SLICE_PULLED)
                self._clock.schedule_tick()
                self._reconstruction.request_fragment(*vote, slice_index, self._absent)

    def _should_replace_executor(self, assignment: _Assignment) -> bool:
        if 100 * len(assignment.gap_times) > MAX_GAP_PERCENT * len(self._admissions):
            return False
        executor, slow_holders = assignment.executor, self._cell.slow_holders
        is_faster = executor in slow_holders and self._index not in slow_holders
        if not self._admissions or (
            not is_faster and self._detector.probe_peer(executor, self._activity_time)
        ):
            return False
        self._outbox.count_mark(Mark.STANDBY_COUNTED)
        return True
