"""Keeps this holder able to count its slices at once when the cell closes.

Each slice has a holder that counts it and a standby, which are its first two holders that are
present. Both fetch what they lack of it during the voting. The standby counts the slice too, if
it need send only the labels. Otherwise it probes the other one toward the end, and counts if that
one is overdue or much slower. For large votes the links have no spare capacity, so the standby does
nothing. See journal/decisions/hedges.md.

If the voting lasts and there are several cells, the count is streamed instead (count_stream.py).
Both then need only the slices of the votes that their consumers lack.
"""

import itertools
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.task_graph import Task, TaskKind
from tallynet.protocol.records.cell_log import Admissions, CellState
from tallynet.protocol.services.tallying.count_stream import (
    MIN_CUT_DISTANCE,
    CountStream,
    find_last_cut,
    is_streamable,
)
from tallynet.protocol.services.tallying.fragment_store import VoteKey
from tallynet.protocol.services.tallying.height_states import HeightState
from tallynet.protocol.services.tallying.vote_store import VoteStore

# With more holders absent, the cell may be in a minority. The proposer then decides what is redone.
MAX_ABSENT_PERCENT = 40
# A standby probes only if it lacks at most this share of its slice; otherwise it saves no time.
MAX_GAP_PERCENT = 25
# A burst of votes has fewer entries. It is not streamed, since it keeps the links busy.
MIN_STREAMED_ENTRY_COUNT = 4
# A new standby lacks a slice of every phone so far. Rebuilding all at once would delay the voting.
MAX_PULLED_PHONE_COUNT = 128


@dataclass
class _Assignment:
    executor: int  # this peer, or the holder for which it stands by
    gap_times: dict[VoteKey, float] = field(default_factory=dict)  # since when missed
    stream: CountStream | None = None


class SliceStandby:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        cell: Cell,
        store: VoteStore,
        state: HeightState,
        has_proposal: Callable[[], bool],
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
        self._batch_rebuilder = state.batch_rebuilder
        self._has_proposal = has_proposal
        self._admissions: Admissions = {}
        self._is_closed = False  # whether the log, which may not be committed, has a closing entry
        self._examined_count = 0  # of `_admissions`
        self.is_streaming = False
        self._assignments: dict[int, _Assignment] | None = None  # by slice index, once needed
        self._absent = NO_PEERS
        self._loss_time = -math.inf  # of the last change of the absent holders
        self._activity_time = self._closed_time = self._streaming_time = math.inf
        state.counts.set_listener(self._handle_fragments)

    @property
    def _is_minority(self) -> bool:
        absent_count = len(self._absent & self._cell.rule.members)
        return 100 * absent_count > MAX_ABSENT_PERCENT * len(self._cell.holders)

    def set_absent_peers(self, absent: PeerSet) -> None:
        previous, self._absent = self._absent, absent
        self._reconstruction.absent = absent
        if absent & (holders := self._cell.rule.members) != previous & holders:
            self._assign_slices()
            self._loss_time = self._clock.now

    def set_log(self, state: CellState, entry_count: int) -> None:
        """The counting follows in the next check, so that it does not delay the log's fsync."""
        now, store = self._clock.now, self._store
        is_extended = state.admissions is self._admissions  # otherwise another ballot replaced them
        self._admissions, self._is_closed = state.admissions, state.is_closed
        self._activity_time = now
        if state.admissions:
            self._streaming_time = min(self._streaming_time, now + self._timing.pull_delay_seconds)
        is_long = now >= self._streaming_time and not state.is_closed
        self.is_streaming |= (
            (is_long or entry_count - state.is_closed >= MIN_STREAMED_ENTRY_COUNT)
            and find_last_cut(len(state.admissions), MIN_CUT_DISTANCE) > 0
            and store.allows_hedges
            and is_streamable(store, self._cell)
        )
        if self._assignments is None:
            self._assign_slices()
        self._find_gaps(self._examined_count if is_extended else 0)

    def check_timeouts(self, is_ending: bool) -> None:
        if self._store.get_closed_set(self._cell.index) is not None:
            self._closed_time = min(self._closed_time, self._clock.now)
        requested = self._assign_requested_slices()
        # A standby's increments are copies, so they queue behind this peer's own.
        assignments = (self._assignments or {}).items()
        for slice_index, assignment in sorted(assignments, key=self._is_standby):
            is_requested = slice_index in requested
            if not (is_requested or self._is_due(slice_index, assignment)):
                continue
            if self.is_streaming or is_requested:
                assignment.stream = self._runner.start_streaming(self._cell.index, slice_index)
            if assignment.stream is not None:
                self._stream_slice(slice_index, assignment, assignment.stream, is_ending)
            elif assignment.executor == self._index or self._store.allows_hedges:
                self._counts.get_counter(self._cell, slice_index)  # it counts during the voting
                if not self.is_streaming:
                    self._fill_gaps(slice_index, assignment)
                if assignment.executor == self._index or (
                    is_ending and self._should_replace_executor(assignment)
                ):
                    self._runner.start_counting(self._cell.index, slice_index)
        if self._is_closed and self._assignments:
            self._runner.handle_accepted_close(self._cell.index, self._admissions)

    def _assign_requested_slices(self) -> list[int]:
        """A consumer turns to a further holder if the first two of a slice are silent."""
        tasks = self._runner.streams.list_requested_tasks()
        indices = [task.part for task in tasks if task.group == self._cell.index]
        if self._assignments is not None and self._closed_time < math.inf:
            for slice_index in indices:
                self._assignments.setdefault(slice_index, _Assignment(self._index))
        return indices

    def _handle_fragments(self, votes: list[VoteKey]) -> None:
        """Remove the gaps that `votes` fill. Continue a stream once it has all slices."""
        for slice_index, assignment in (self._assignments or {}).items():
            if not (gaps := assignment.gap_times):
                continue
            if assignment.stream is None:
                for vote in votes:
                    if vote in gaps and self._store.has_fragment(*vote, slice_index):
                        del gaps[vote]
            elif all(self._store.has_fragment(*vote, slice_index) for vote in gaps):
                self._clock.schedule_check(self._clock.now)

    def _is_standby(self, item: tuple[int, _Assignment]) -> bool:
        return item[1].executor != self._index

    def _stream_slice(
        self, slice_index: int, assignment: _Assignment, stream: CountStream, is_ending: bool
    ) -> None:
        closed_set = self._store.get_closed_set(self._cell.index)
        admissions = self._admissions if closed_set is None else closed_set
        is_closed = self._is_closed or closed_set is not None
        is_standby = assignment.executor != self._index
        activity_time = self._activity_time if closed_set is None else self._closed_time
        if self._clock.now >= activity_time + self._timing.demand_lease_seconds:
            return  # no consumer is watched in a round of hours
        stream.set_log(admissions, is_closed, is_ending)
        if is_standby and not (is_ending or is_closed):
            return
        self._clock.schedule_tick()
        stream.send_increments(is_standby)
        if is_standby and not is_closed:
            return
        votes = itertools.islice(admissions.items(), stream.first_unsent_index, None)
        assignment.gap_times = self._update_gap_times(slice_index, assignment, votes)
        if stream.has_request:
            self._pull_slices(slice_index, assignment, 0)
        elif assignment.gap_times and not (
            is_standby and self._detector.probe_peer(assignment.executor, self._activity_time)
        ):
            self._pull_slices(slice_index, assignment, self._detector.hedge_timeout_seconds)

    def _assign_slices(self) -> None:
        cell, previous = self._cell, self._assignments or {}
        self._assignments = {}
        for slice_index, assignment in previous.items():
            self._stop_substituting(slice_index, assignment)
        if self._is_minority:
            return
        for slice_index in range(cell.slice_count):
            if self._index in (holders := cell.list_slice_holders(slice_index, self._absent)):
                assignment = previous.get(slice_index, _Assignment(holders[0]))
                self._assignments[slice_index] = assignment
                assignment.executor = holders[0]
        self._find_gaps(first_index=0)

    def _stop_substituting(self, slice_index: int, assignment: _Assignment) -> None:
        """Otherwise this peer would restore the whole slice of a holder that has returned."""
        if assignment.executor == self._index != self._cell.holders[slice_index] and (
            self._is_minority
            or self._cell.list_slice_holders(slice_index, self._absent)[0] != self._index
        ):
            self._runner.stop_counting(self._cell.index, slice_index)

    def _is_due(self, slice_index: int, assignment: _Assignment) -> bool:
        """Return whether to work on the slice although no consumer has asked for it."""
        if assignment.gap_times and assignment.stream:
            return True
        is_substitute = assignment.executor == self._index != self._cell.holders[slice_index]
        if self._closed_time == math.inf or not is_substitute or self._store.allows_hedges:
            # By then an executor that fell silent before the close is overdue.
            return self._clock.now <= self._closed_time + 2 * self._detector.hedge_timeout_seconds
        # The lost holder has probably sent its count. The proposer demands those that are missing,
        # unless another cell is open. Restoring the others too would delay these, or the labels.
        return (
            len(self._absent & self._cell.rule.members) >= MIN_SILENT_COUNT
            and not self._has_proposal()
            and self._clock.check_deadline(self._loss_time + self._timing.pull_delay_seconds)
        )

    def _find_gaps(self, first_index: int) -> None:
        """The admissions before `first_index` have been examined for the present assignments."""
        self._examined_count = len(self._admissions)
        newest = itertools.islice(
            reversed(self._admissions.items()), self._examined_count - first_index
        )
        added = [*newest][::-1] if self._assignments and not self.is_streaming else []
        for slice_index, assignment in (self._assignments or {}).items():
            if not self.is_streaming:
                gap_times = self._update_gap_times(slice_index, assignment, added)
                if first_index:
                    assignment.gap_times |= gap_times
                else:
                    assignment.gap_times = gap_times
            self._clock.schedule_check(self._clock.now)

    def _update_gap_times(
        self, slice_index: int, assignment: _Assignment, votes: Iterable[VoteKey]
    ) -> dict[VoteKey, float]:
        # A standby lacks every vote of a burst, and examines all of them in each check.
        stored, times, now = self._store.fragments, assignment.gap_times, self._clock.now
        return {
            vote: times.get(vote, now) for vote in votes if slice_index not in stored.get(vote, ())
        }

    def _fill_gaps(self, slice_index: int, assignment: _Assignment) -> None:
        """A short round needs no standby. With one slice, any fragment is the whole vote."""
        if self._cell.slice_count == 1:
            stored, gaps = self._store.fragments, assignment.gap_times.items()
            assignment.gap_times = {vote: time for vote, time in gaps if not stored.get(vote)}
        if assignment.executor == self._index:
            self._pull_slices(slice_index, assignment, self._detector.hedge_timeout_seconds)
        elif self._closed_time == math.inf and not is_streamable(self._store, self._cell):
            self._pull_slices(slice_index, assignment, self._timing.pull_delay_seconds)

    def _pull_slices(self, slice_index: int, assignment: _Assignment, delay: float) -> None:
        """A vote is admitted before its last fragments arrive, so those get `delay` seconds."""
        has_phones = self._store.epoch.registry.has_intermittent_peers
        max_count = MAX_PULLED_PHONE_COUNT if has_phones and assignment.stream is None else None
        gaps, check_deadline = assignment.gap_times.items(), self._clock.check_deadline
        votes: Iterable[VoteKey] = (vote for vote, time in gaps if check_deadline(time + delay))
        if gaps and assignment.stream is None:
            votes = self._batch_rebuilder.request_slices(self._cell, slice_index, votes)
        for vote in itertools.islice(votes, max_count):
            self._outbox.count_mark(Mark.SLICE_PULLED)
            self._clock.schedule_tick()
            self._reconstruction.request_fragment(*vote, slice_index, self._absent)

    def _should_replace_executor(self, assignment: _Assignment) -> bool:
        if 100 * len(assignment.gap_times) > MAX_GAP_PERCENT * len(self._admissions):
            return False
        executor, slow_holders = assignment.executor, self._cell.slow_holders
        is_faster = executor in slow_holders and self._index not in slow_holders
        is_cheap = self._store.epoch.graph.get_kind(Task(1, 0, 0)) is TaskKind.LABEL
        if not self._admissions or (
            not (is_faster or is_cheap) and self._detector.probe_peer(executor, self._activity_time)
        ):
            return False
        self._outbox.count_mark(Mark.STANDBY_COUNTED)
        return True
