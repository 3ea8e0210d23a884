"""Sends a slice's count during the voting, so that only the last votes follow the close.

An *increment* is the tally of the votes between two *cuts* of the cell's log. The slice's holder
sends each to two executors of every MERGE task. Its standby sends only the last one, which ends
with the closing entry. So the loss of one sender, one executor or one packet costs no time.

A sender assumes that a consumer has the votes up to the latest cut. If that is wrong, the consumer
names the cut that it has. So a new sender needs no earlier slices, and sends nothing twice.

Every cut is a multiple of `MIN_VOTE_COUNT` admissions, and at least that many follow it. So neither
an increment, nor the difference between any two counts that a consumer gets, shows a single vote.
See journal/decisions/streamed-counts.md.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.tallying import CountIncrement, IncrementRequest
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.task_graph import Edge, Task, TaskKind
from tallynet.protocol.records.cell_log import Admissions, compute_closed_set_checksum
from tallynet.protocol.services.tallying.fragment_store import VoteKey
from tallynet.protocol.services.tallying.slice_counter import (
    STEP_NANOSECONDS,
    estimate_counting_nanoseconds,
)
from tallynet.protocol.services.tallying.vote_store import VoteStore
from tallynet.protocol.services.tallying.work_queue import WorkGroup
from tallynet.tally.codec import VectorCodec
from tallynet.tally.steps import CODEC_NANOSECONDS, Steps
from tallynet.tally.tally_codec import encode_tally
from tallynet.tally.vector import DecodeError

MIN_VOTE_COUNT = 4
# Fewer votes compress too badly to be worth a message of their own.
MIN_CUT_DISTANCE = 2 * MIN_VOTE_COUNT
MAX_CUT_COUNT = 32  # of a cell's log
# Until the voting is ending, an increment has at least this fraction of the cell's voters.
EARLY_INCREMENT_PERCENT = 25
# A message is one step of the work queue, and its consumer keeps it until the close. So a count of
# more steps is not streamed: its memory would grow with the votes, and not with the tally.
MAX_STEP_COUNT = 32
# Of the slices of a last increment. The copies of a larger one would delay it on the uplink.
MAX_COPIED_INCREMENT_BYTES = 40_000
EXECUTOR_COUNT = 2
# With more consumers for each count, as above 9 cells, the pings that watch them delay every
# round. A lost one is then found by the requests. See journal/decisions/scale-real.md.
MAX_WATCHED_CONSUMER_COUNT = 3

_Recipient = tuple[int, Edge]


class _Cursor(NamedTuple):
    session: int
    vote_count: int  # of the log; the recipient has their count
    is_complete: bool = False  # whether those are the votes of the closed log
    is_requested: bool = False  # whether the recipient has asked for the further ones


def is_streamable(store: VoteStore, cell: Cell) -> bool:
    """With one cell, a count stays on its holder."""
    graph = store.epoch.graph
    return (
        graph.get_kind(Task(1, 0, 0)) is TaskKind.MERGE
        and graph.count_fanout <= MAX_WATCHED_CONSUMER_COUNT
        and len(cell.voters) * _estimate_slice_cost(store) <= MAX_STEP_COUNT * STEP_NANOSECONDS
    )


def find_last_cut(vote_count: int, distance: int = MIN_VOTE_COUNT) -> int:
    return max(0, vote_count - MIN_VOTE_COUNT) // distance * distance


class CountStream:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        store: VoteStore,
        codec: VectorCodec,
        work: WorkGroup,
        task: Task,
    ) -> None:
        self._outbox = environment.outbox
        self._start_time = environment.clock.now
        self._detector = detector
        self._store = store
        self._codec = codec
        self._work = work
        self._task = task
        self._epoch = epoch = store.epoch
        self._voter_count = len(epoch.layout.cells[task.group].voters - epoch.ledger.voters)
        multiple = self._voter_count // (MAX_CUT_COUNT * MIN_VOTE_COUNT)
        self._cut_distance = max(MIN_CUT_DISTANCE, multiple * MIN_VOTE_COUNT)
        self._votes: list[VoteKey] = []  # in the order of the log
        self._is_closed = False  # `_votes` then never change, even if a later ballot drops some
        self._cut = 0  # the latest
        self._cursors: dict[_Recipient, _Cursor] = {}
        self._recipients: list[_Recipient] = []
        # Of the consumers to which nothing has been sent. They are answered after the close.
        self._deferred_requests: dict[_Recipient, IncrementRequest] = {}
        self._requesters: list[_Recipient] = []  # of those requests
        self._connected_peers: set[int] = set()

    @property
    def first_unsent_index(self) -> int:
        """This peer needs the slices of the votes from this index of the log on."""
        counts = (self._cursors[recipient].vote_count for recipient in self._recipients)
        return min(counts, default=self._cut)

    @property
    def has_request(self) -> bool:
        """Whether a consumer lacks earlier increments, as it does if their sender is lost."""
        cursors = (self._cursors[recipient] for recipient in self._recipients)
        return bool(self._deferred_requests) or any(cursor.is_requested for cursor in cursors)

    def set_log(self, admissions: Admissions, is_closed: bool, is_ending: bool) -> None:
        """The closing entry need not be committed; see `TaskRunner.end_speculation`."""
        if self._is_closed:
            return
        is_new = not self._votes
        self._votes, self._is_closed = list(admissions.items()), is_closed
        cut = find_last_cut(len(admissions), self._cut_distance)
        is_large = 100 * (cut - self._cut) >= EARLY_INCREMENT_PERCENT * self._voter_count
        if cut < self._cut or (is_new if is_closed else is_ending or is_large):
            self._cut = cut

    def send_increments(self, is_standby: bool) -> None:
        """Repeat the call on every tick, so that an executor's substitute gets the count too."""
        executor_count = EXECUTOR_COUNT
        if self._is_closed and self._estimate_bytes(self._cut) > MAX_COPIED_INCREMENT_BYTES:
            executor_count = 0 if is_standby else 1
        recipients = self._select_recipients(executor_count)
        if is_standby and not self._is_closed:
            self._recipients = []
            for peer in {peer for peer, _ in recipients} - self._connected_peers:
                self._connected_peers.add(peer)
                self._outbox.open_connection(peer)
            return
        while self._is_closed and self._deferred_requests:
            recipient, request = self._deferred_requests.popitem()
            self._requesters.append(recipient)
            self._move_cursor(recipient, request)
        self._recipients = recipients = list(dict.fromkeys([*self._requesters, *recipients]))
        stop, groups = len(self._votes) if self._is_closed else self._cut, defaultdict(list)
        for recipient in recipients:
            if (start := self._get_cursor(recipient).vote_count) < stop:
                groups[start].append(recipient)
        for start, group in groups.items():
            if all(self._store.has_fragment(*v, self._task.part) for v in self._votes[start:stop]):
                for recipient in group:
                    session = self._cursors[recipient].session
                    self._cursors[recipient] = _Cursor(session, stop, self._is_closed)
                steps = self._send_votes(group, self._votes[:stop], start, self._is_closed)
                self._work.submit_steps(steps)

    def handle_request(self, sender: int, request: IncrementRequest) -> None:
        """The next `send_increments` continues at the sender's cut, if this log has it too."""
        if (recipient := (sender, request.edge)) in self._recipients:
            self._move_cursor(recipient, request)
        else:
            self._deferred_requests[recipient] = request

    def _move_cursor(self, recipient: _Recipient, request: IncrementRequest) -> None:
        count, session = request.vote_count, self._detector.get_session(recipient[0])
        if count % MIN_VOTE_COUNT == 0 and count <= find_last_cut(len(self._votes)):
            is_known = _compute_checksum(self._votes[:count]) == request.checksum
            count = count if is_known else 0
        elif self._is_closed:
            count = 0
        else:  # this log lags, and its next increment causes another request
            return
        is_requested = self._is_closed or count < self._cut
        self._cursors[recipient] = _Cursor(session, count, False, is_requested)

    def _estimate_bytes(self, start: int) -> int:
        return (len(self._votes) - start) * self._store.estimate_fragment_bytes()

    def _select_recipients(self, executor_count: int) -> list[_Recipient]:
        """Return the first reachable executors of all consumers, and then the second ones."""
        ranked = [
            (rank, (peer, edge))
            for consumer, edge in self._epoch.graph.list_consumers(self._task)
            for rank, peer in zip(
                range(executor_count), self._watch_executors(consumer), strict=False
            )
        ]
        return [recipient for _, recipient in sorted(ranked)]

    def _watch_executors(self, consumer: Task) -> Iterator[int]:
        watched = set()
        for peer in self._epoch.graph.iterate_executors(consumer, self._epoch.height):
            if peer not in watched and self._detector.watch_peer(peer, self._start_time):
                watched.add(peer)
                yield peer

    def _get_cursor(self, recipient: _Recipient) -> _Cursor:
        """An empty increment has a new recipient report its cut, if it lacks the latest one."""
        peer, edge = recipient
        session, cursor = self._detector.get_session(peer), self._cursors.get(recipient)
        last_cut = find_last_cut(len(self._votes))
        if (
            cursor is None
            or cursor.session != session
            # A later ballot has dropped votes.
            or (cursor.vote_count > last_cut and not cursor.is_complete)
        ):
            cursor = self._cursors[recipient] = _Cursor(session, self._cut)
            if self._cut and not self._is_closed:
                height, checksum = self._epoch.height, _compute_checksum(self._votes[: self._cut])
                increment = CountIncrement(height, height, edge, checksum, checksum)
                self._outbox.send_message(peer, increment)
        return cursor

    def _send_votes(
        self, recipients: list[_Recipient], votes: list[VoteKey], start: int, is_closed: bool
    ) -> Steps[None]:
        height, slice_index = self._epoch.height, self._task.part
        rows = self._epoch.graph.get_range(self._task)
        max_count = STEP_NANOSECONDS // (slice_cost := _estimate_slice_cost(self._store))
        step = max(1, max_count // MIN_VOTE_COUNT) * MIN_VOTE_COUNT
        cuts = [start, *range(start + step, find_last_cut(len(votes)) + 1, step), len(votes)]
        for first, last in itertools.pairwise(cuts):
            slices = [self._store.get_fragment(*v, slice_index) or b"" for v in votes[first:last]]
            try:
                tally = self._codec.count_slices(slices, *rows)
            except DecodeError:  # the consumer will request the whole count, which restores it
                return
            checksums = _compute_checksum(votes[:first]), _compute_checksum(votes[:last])
            is_last, payloads = is_closed and last == len(votes), dict[Edge, bytes]()
            for peer, edge in recipients:
                if edge not in payloads:
                    payloads[edge] = encode_tally(tally.select_rows(*edge[1:]), self._codec)
                fields = (edge, *checksums, len(slices), payloads[edge], is_last)
                self._outbox.count_mark(Mark.COUNT_STREAMED)
                self._outbox.send_message(peer, CountIncrement(height, height, *fields))
            yield slice_cost * len(slices) + CODEC_NANOSECONDS * len(tally.classes)


def _estimate_slice_cost(store: VoteStore) -> int:
    """Return the CPU time for counting a slice of the mean size, in nanoseconds."""
    probe_count = store.epoch.settings.probe_count // store.epoch.layout.slice_count
    return estimate_counting_nanoseconds(store.estimate_fragment_bytes(), probe_count)


def _compute_checksum(votes: list[VoteKey]) -> int:
    return compute_closed_set_checksum(dict(votes))
