"""Counts one slice of a cell's votes, where it is stored.

Votes are counted as their fragments arrive, without waiting for the cell's log. Once the closed set
is known, the rest is added, and the votes that it does not admit are subtracted again. No count
leaves this peer before that.

In a cell with phones, jobs decode and sort most slices, so that other processes can do it.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import partial

from tallynet.protocol.chain.vote_slices import rebuild_slices
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.outbox import Outbox
from tallynet.protocol.interface import Job
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.services.tallying.fragment_store import FragmentStore, VoteKey
from tallynet.protocol.services.tallying.work_queue import WorkGroup
from tallynet.tally import steps
from tallynet.tally.accumulator import Accumulator
from tallynet.tally.codec import VectorCodec
from tallynet.tally.delta_counting import SliceBuffer
from tallynet.tally.histogram import Tally
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.steps import MERGE_NANOSECONDS, Steps
from tallynet.tally.vector import DecodeError, split_range

# A step decodes slices of this estimated CPU time. Until the cell closes, fewer wait for more.
STEP_NANOSECONDS = 10_000_000
# A larger job delays its worker's phones. A smaller one leaves this peer more entries to merge.
JOB_NANOSECONDS = 60_000_000
# Under overload they queue with new votes, and must get enough turns to displace those.
MAX_JOB_COUNT = 12
MAX_LOST_JOB_COUNT = 5 * MAX_JOB_COUNT
_JOB_START_COST_DIVISOR = 10  # this peer only reads and sends the slices
_NANOSECONDS_PER_BYTE = 40
_NANOSECONDS_PER_PROBE = 4
_NANOSECONDS_PER_SLICE = 3_000
_REBUILD_COST_FACTOR = 3  # a rebuild decodes and hashes the whole vote
# A key is much cheaper to sort than an entry, and each sort also visits every row.
_SORTED_KEYS_PER_ENTRY = 4


def estimate_counting_nanoseconds(byte_count: int, probe_count: int) -> int:
    """Return the CPU time for one slice."""
    variable_cost = _NANOSECONDS_PER_BYTE * byte_count + _NANOSECONDS_PER_PROBE * probe_count
    return _NANOSECONDS_PER_SLICE + variable_cost


def count_job_slices(
    codec: VectorCodec, slices: list[bytes], start: int, stop: int
) -> Tally | DecodeError:
    try:
        return codec.count_slices(slices, start, stop).narrow_entries()
    except DecodeError as error:
        return error


class SliceCounter:
    def __init__(
        self,
        outbox: Outbox,
        work: WorkGroup,
        fragments: FragmentStore,
        codec: VectorCodec,
        cell: Cell,
        slice_index: int,
    ) -> None:
        self._outbox = outbox
        self._work = work
        self._fragments = fragments
        self._codec = codec
        self._cell = cell
        self._slice_index = slice_index
        bounds = split_range(0, codec.probe_count, cell.slice_count)
        self._range = (bounds[slice_index], bounds[slice_index + 1])
        self._accumulator = Accumulator(*self._range)
        self._buffer: SliceBuffer | None = None  # of those of `_counted` that are not added yet
        self._counted: set[VoteKey] = set()
        self._backlog: dict[VoteKey, int] = {}  # the cost of each that is here and not counted
        self._backlog_cost = 0
        self._is_backlog_due = False
        self._is_counting = False
        # With one slice, most holders would first rebuild each vote here.
        self._uses_jobs = cell.has_phones and cell.slice_count > 1
        self._job_count = 0  # of those whose votes are in `_counted`, and not in `_accumulator`
        self._lost_job_count = 0
        self._job_results: list[Tally] = []
        self._is_cancelled = False
        self._corrupt_parity: set[VoteKey] = set()
        self.closed_set: Admissions | None = None
        self._is_closed_set_applied = False
        self._on_change: Callable[[], None] = lambda: None
        self.missing_votes: dict[VoteKey, None] = {}  # of the closed set: those that are not here
        self.tally: PagedTally | None = None  # of the closed set

    @property
    def backlog_count(self) -> int:
        """The slices that are here, and whose counting has not begun."""
        return len(self._backlog)

    def add_votes(self, votes: Iterable[VoteKey]) -> None:
        """Note that this peer has received fragments of `votes`, which may be of any cell."""
        for vote in votes:
            if self._is_closed_set_applied:
                if vote in self.missing_votes and self._add_to_backlog(vote):
                    del self.missing_votes[vote]
                    self._work.record_progress()
            elif self.closed_set is None and vote[0] in self._cell.voters:
                self._add_to_backlog(vote)
        self._resume_counting()

    def count_backlog(self) -> None:
        """Count the slices that are here, however few."""
        self._is_backlog_due = bool(self._backlog)
        self._resume_counting()

    def count_closed_set(self, closed_set: Admissions, on_change: Callable[[], None]) -> None:
        """Call `on_change` when a slice turns out to be corrupt, and when `tally` is set."""
        self._on_change = on_change
        if self.tally is not None:
            on_change()
        elif self.closed_set is None:
            self.closed_set = closed_set
            self._resume_counting()

    def remove_listener(self) -> None:
        self._on_change = lambda: None

    def cancel_counting(self) -> None:
        self.remove_listener()
        self._is_cancelled = True
        self._work.cancel_steps()

    def _add_to_backlog(self, vote: VoteKey) -> bool:
        """Return whether the slice is here. With one slice, any fragment is the whole vote."""
        locations, factor = self._fragments.locations.get(vote, {}), 1
        if (location := locations.get(self._slice_index)) is None:
            if self._cell.slice_count > 1 or not locations or vote in self._corrupt_parity:
                return False
            location, factor = next(iter(locations.values())), _REBUILD_COST_FACTOR
        probe_count = self._range[1] - self._range[0]
        cost = factor * estimate_counting_nanoseconds(location.byte_count, probe_count)
        self._backlog_cost += cost - self._backlog.get(vote, 0)
        self._backlog[vote] = cost
        return True

    def _resume_counting(self) -> None:
        if not self._is_counting and self._has_work():
            self._is_counting = True
            self._work.submit_steps(self._run_counting())

    def _has_work(self) -> bool:
        if self._job_results or self._is_job_due():
            return True
        if self._job_count:
            return False
        is_complete = self.closed_set is not None and not self.missing_votes
        is_full = not self._uses_jobs and self._backlog_cost >= STEP_NANOSECONDS
        return (is_complete or self._is_backlog_due or is_full) and self.tally is None

    def _is_job_due(self) -> bool:
        """The closed set is applied only while no job runs."""
        is_closing = self.closed_set is not None and not self._is_closed_set_applied
        is_full = self._backlog_cost >= JOB_NANOSECONDS and self._job_count < MAX_JOB_COUNT
        return self._uses_jobs and is_full and not is_closing

    def _run_counting(self) -> Steps[None]:
        while self._has_work():
            self._work.record_progress()
            if self._job_results:
                tally = PagedTally.from_tally(self._job_results.pop())
                yield from self._accumulator.add_tally(tally)
                self._job_count -= 1
            elif self._is_job_due():
                yield self._start_job()
            elif self.closed_set is not None and not self._is_closed_set_applied:
                yield from self._apply_closed_set(self.closed_set)
            elif self._backlog:
                yield from self._count_votes(*self._take_backlog())
            else:
                yield from self._flush_buffer()
                self.tally = yield from self._accumulator.compute_total()
                self._buffer, self._counted = None, set()
                self._on_change()
        self._is_counting = False

    def _apply_closed_set(self, closed_set: Admissions) -> Steps[None]:
        yield from self._fragments.index_rows()
        self._backlog, self._backlog_cost = {}, 0
        surplus = self._counted - closed_set.items()
        # In the order of the rows: in any other, each vote would read a whole row.
        for vote in filter(surplus.__contains__, self._fragments.locations) if surplus else ():
            if not self._add_to_backlog(vote):
                break
        while self._backlog:
            yield from self._subtract_votes(*self._take_backlog())
        if self._counted - closed_set.items():  # a slice that was counted is gone
            self._accumulator, self._buffer, self._counted = Accumulator(*self._range), None, set()
        self._is_closed_set_applied, self._is_backlog_due = True, False
        self.missing_votes = {v: None for v in closed_set.items() if v not in self._counted}
        self.add_votes(self._fragments.locations)  # in the order of the rows

    def _take_backlog(self, max_cost: int | None = None) -> tuple[list[VoteKey], int]:
        votes, cost = [], 0
        for vote, vote_cost in self._backlog.items():
            votes.append(vote)
            if (cost := cost + vote_cost) >= (max_cost or STEP_NANOSECONDS):
                break
        for vote in votes:
            del self._backlog[vote]
        self._backlog_cost -= cost
        self._is_backlog_due &= bool(self._backlog)
        return votes, cost

    def _start_job(self) -> int:
        """Return the estimated nanoseconds that this has taken."""
        votes, cost = self._take_backlog(JOB_NANOSECONDS)
        if slices := self._read_uncounted_slices(votes):
            self._counted.update(slices)
            self._job_count += 1
            job = Job(count_job_slices, (self._codec,), (list(slices.values()), *self._range))
            self._outbox.submit_job(job, partial(self._handle_job_result, list(slices)))
        return cost // _JOB_START_COST_DIVISOR

    def _handle_job_result(self, votes: list[VoteKey], result: Tally | DecodeError | None) -> None:
        """After a corrupt slice or many lost jobs, this peer counts by itself."""
        if self._is_cancelled:
            return
        if isinstance(result, Tally):
            self._job_results.append(result)
        else:
            self._lost_job_count += 1
            self._uses_jobs &= result is None and self._lost_job_count < MAX_LOST_JOB_COUNT
            self._job_count -= 1
            self._counted.difference_update(votes)
            if lost_votes := [vote for vote in votes if not self._add_to_backlog(vote)]:
                self._handle_lost_votes(lost_votes)
        self._resume_counting()

    def _read_uncounted_slices(self, votes: list[VoteKey]) -> dict[VoteKey, bytes]:
        votes = [vote for vote in votes if vote not in self._counted]
        slices = dict(self._read_slices(votes))
        if lost_votes := [vote for vote in votes if vote not in slices]:
            self._handle_lost_votes(lost_votes)
        return slices

    def _count_votes(self, votes: list[VoteKey], cost: int) -> Steps[None]:
        """A slice that cannot be decoded is discarded, and then restored like a lost one."""
        slices = self._read_uncounted_slices(votes)
        buffer = self._buffer = self._buffer or self._codec.create_buffer(*self._range)
        try:
            self._codec.buffer_slices(buffer, list(slices.values()))
        except DecodeError:
            votes = list(slices)
            if middle := len(votes) // 2:
                yield cost
                yield from self._count_votes(votes[:middle], cost // 2)
                yield from self._count_votes(votes[middle:], cost // 2)
            else:
                self._outbox.count_mark(Mark.SLICE_UNDECODABLE)
                self._fragments.discard_fragment(votes[0], self._slice_index)
                self._handle_lost_votes(votes)
            return
        self._counted.update(slices)
        yield cost
        if buffer.key_count >= _SORTED_KEYS_PER_ENTRY * steps.MAX_STEP_ENTRY_COUNT:
            yield from self._flush_buffer()

    def _flush_buffer(self) -> Steps[None]:
        if self._buffer is not None and self._buffer.voter_count:
            key_count, tally = self._buffer.key_count, self._buffer.take_tally()
            yield MERGE_NANOSECONDS * key_count // 2
            if key_count > steps.MAX_STEP_ENTRY_COUNT:  # it may wait long for a merge
                tally = tally.narrow_entries()
            yield from self._accumulator.add_tally(PagedTally.from_tally(tally))

    def _subtract_votes(self, votes: list[VoteKey], cost: int) -> Steps[None]:
        self._outbox.count_mark(Mark.UNADMITTED_VOTE_SUBTRACTED)
        yield from self._flush_buffer()  # only what the accumulator has can be subtracted
        slices = dict(self._read_slices(votes))
        tally = self._codec.count_slices(list(slices.values()), *self._range)
        self._counted.difference_update(slices)
        yield cost
        yield from self._accumulator.subtract_tally(PagedTally.from_tally(tally))

    def _read_slices(self, votes: list[VoteKey]) -> Iterator[tuple[VoteKey, bytes]]:
        for vote in votes:
            if (data := self._fragments.read_fragment(vote, self._slice_index)) is not None:
                yield vote, data
            elif slices := rebuild_slices(
                self._codec, self._cell, self._fragments.read_fragments(vote), vote[1]
            ):
                yield vote, slices[self._slice_index]
            else:
                self._corrupt_parity.add(vote)

    def _handle_lost_votes(self, votes: list[VoteKey]) -> None:
        if self._is_closed_set_applied:
            self.missing_votes.update(dict.fromkeys(votes))
            self._on_change()
