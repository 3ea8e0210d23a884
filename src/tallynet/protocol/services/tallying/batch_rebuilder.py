"""Rebuilds one slice of many votes of a cell with phones, a batch of votes at a time.

A lost server can leave a slice of 100,000 votes missing. One request for each would occupy every
server's event loop. So the peer that needs the slice asks a few holders once for each batch, and a
job restores the fragments. A vote that fails here is left to reconstruction.py, which searches
further and reports a loss. See journal/decisions/zone-cut.md.

A registered rate can be missing or a lower bound, so the number of votes in transit grows while
the replies are prompt, and falls when they queue. See journal/decisions/rebuild-window.md.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import islice

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.vote_slices import build_fragments, rebuild_slices
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import Job
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.messages.tallying import (
    MAX_BATCH_VOTE_COUNT,
    FragmentBatchReply,
    FragmentBatchRequest,
)
from tallynet.protocol.placement.layout import Cell, rotate_items
from tallynet.protocol.placement.placement import MAX_KBPS
from tallynet.protocol.services.tallying.fragment_store import VoteKey
from tallynet.protocol.services.tallying.stored_sums import BlobStore
from tallynet.protocol.services.tallying.vote_store import VoteStore
from tallynet.tally.codec import VectorCodec
from tallynet.tally.vote_fragments import restore_fragment

MIN_BATCH_VOTE_COUNT = 16  # fewer are rebuilt one at a time
MAX_BATCH_COUNT = 8  # of those that await their replies or their job
MAX_WINDOW_COUNT = 8  # at first, their replies fill at most this many windows of this peer's link
# A batch that is complete within the first time doubles its votes. After the second, it halves all.
PROMPT_REPLY_SECONDS, LATE_REPLY_SECONDS = 1.0, 2.0
MAX_FAILED_VOTE_COUNT = 128  # with so many, the next batches would probably fail too

_Fragments = dict[VoteKey, dict[int, bytes]]  # by vote, then by fragment index


def rebuild_job_fragments(
    codec: VectorCodec, cell: Cell, fragment_index: int, fragments: _Fragments
) -> list[Fragment]:
    """Return that fragment of each vote whose fragments agree, or else match its id."""
    rebuilt = []
    for vote, stored in fragments.items():
        data = restore_fragment(stored, cell.slice_count, fragment_index)
        if data is None and (slices := rebuild_slices(codec, cell, stored, vote[1])):
            data = build_fragments(codec, cell, vote[1], slices)[fragment_index]
        if data is not None:
            rebuilt.append(Fragment(*vote, fragment_index, data))
    return rebuilt


@dataclass(eq=False)
class _Batch:
    cell: Cell
    slice_index: int
    fragments: _Fragments
    start_time: float
    unasked_holders: list[int]
    awaited_holders: PeerSet = NO_PEERS
    request_time: float = 0.0  # the last one

    @property
    def has_spare_fragments(self) -> bool:
        return min(map(len, self.fragments.values())) > self.cell.slice_count


@dataclass
class _SliceVotes:
    pending: set[VoteKey] = field(default_factory=set)
    failed: set[VoteKey] = field(default_factory=set)


class BatchRebuilder:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        store: VoteStore,
        codec: VectorCodec,
        blobs: BlobStore,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._disk = disk
        self._store = store
        self._codec = codec
        self._blobs = blobs
        self._votes = defaultdict[int, _SliceVotes](_SliceVotes)  # by slice index
        self._fetching: dict[VoteKey, list[_Batch]] = {}  # by their first vote
        self._batch_count = self._started_count = 0
        self._extra_vote_count = 0  # that may be in transit, beyond the windows
        self._is_closed = False

    def close(self) -> None:
        self._is_closed = True

    def request_slices(
        self, cell: Cell, slice_index: int, missing: Iterable[VoteKey]
    ) -> Iterable[VoteKey]:
        """Return those of `missing` that the caller must request singly. Repeat it in each check.

        It examines a bounded number of them, unless the cell or the link does not suit batches.
        """
        if not cell.has_phones or cell.slice_count == 1:
            return missing
        reply_bytes = self._store.estimate_slice_bytes() * (cell.slice_count + 1)
        capacity = MAX_WINDOW_COUNT * self._blobs.window_bytes // reply_bytes
        if capacity < MIN_BATCH_VOTE_COUNT and self._has_thin_link():
            return missing
        capacity = max(1, capacity) + self._extra_vote_count
        batch_size = min(capacity, MAX_BATCH_VOTE_COUNT)
        free_count = max(0, min(capacity // batch_size, MAX_BATCH_COUNT) - self._batch_count)
        state, failed, untried = self._votes[slice_index], list[VoteKey](), list[VoteKey]()
        for vote in missing:
            if vote in state.failed:
                failed.append(vote)
            elif vote not in state.pending:
                untried.append(vote)
            if len(failed) >= MAX_FAILED_VOTE_COUNT:
                return failed
            if len(untried) >= max(free_count * batch_size, MIN_BATCH_VOTE_COUNT):
                break
        if len(untried) < MIN_BATCH_VOTE_COUNT:
            return failed + untried
        votes = iter(untried)
        for _ in range(free_count):
            if batch_votes := list(islice(votes, batch_size)):
                self._start_batch(cell, slice_index, batch_votes)
        return failed

    def handle_reply(self, sender: int, reply: FragmentBatchReply) -> None:
        for batch in list(self._fetching.get(reply.first_vote, ())):
            batch.awaited_holders -= PeerSet.from_index(sender)
            for voter, vote_id, fragment_index, data in reply.fragments:
                batch.cell.check_fragment_index(fragment_index)
                if (stored := batch.fragments.get((voter, vote_id))) is not None:
                    stored.setdefault(fragment_index, data)
            self._check_batch(batch)

    def check_timeouts(self) -> None:
        for batch in [batch for batches in self._fetching.values() for batch in batches]:
            self._check_batch(batch)

    def _has_thin_link(self) -> bool:
        """A single rebuild sends this peer only the slice, and not the other fragments."""
        member = self._store.epoch.registry.find_member(self._index)
        return member is not None and 0 < member.uplink_kbps < MAX_KBPS

    def _start_batch(self, cell: Cell, slice_index: int, votes: list[VoteKey]) -> None:
        """Ask for one spare fragment of each vote. The holders take turns."""
        fragments = {vote: self._store.fragment_store.read_fragments(vote) for vote in votes}
        holders = cell.rule.members - self._detector.suspected - PeerSet.from_index(self._index)
        order = list(rotate_items(tuple(holders), self._started_count))
        slice_holders = cell.holders[: cell.slice_count]
        first = next((peer for peer in order if peer in slice_holders), None)
        order.sort(key=lambda peer: peer != first)  # only a slice shows the vote's form
        batch = _Batch(cell, slice_index, fragments, self._clock.now, order)
        self._fetching.setdefault(votes[0], []).append(batch)
        self._votes[slice_index].pending.update(votes)
        self._batch_count += 1
        self._started_count += 1
        own_count = min(map(len, fragments.values()))
        self._ask_holders(batch, max(0, cell.slice_count + 1 - own_count))

    def _ask_holders(self, batch: _Batch, count: int) -> None:
        holders, store = batch.unasked_holders[:count], self._store
        del batch.unasked_holders[:count]
        batch.awaited_holders |= PeerSet.from_indices(holders)
        batch.request_time = self._clock.now
        request = FragmentBatchRequest(store.current_height, store.epoch.height, [*batch.fragments])
        for holder in holders:
            self._outbox.send_message(holder, request)
        self._clock.schedule_tick()

    def _check_replies(self, batch: _Batch) -> bool:
        """Return whether it has enough fragments, or can expect no more.

        A holder may be silent, or have been absent during these votes. Then all others are asked.
        """
        if batch.has_spare_fragments:
            return True
        awaited, check_deadline = batch.awaited_holders, self._clock.check_deadline
        is_awaited = bool(awaited - self._detector.suspected)
        if not batch.unasked_holders:
            has_enough = min(map(len, batch.fragments.values())) == batch.cell.slice_count
            timeout = PROMPT_REPLY_SECONDS if has_enough else self._timing.max_retry_delay_seconds
            return not is_awaited or check_deadline(batch.request_time + timeout)
        timeout = LATE_REPLY_SECONDS + self._detector.delays.find_max_delay(awaited)
        if not is_awaited or check_deadline(batch.request_time + timeout):
            self._ask_holders(batch, len(batch.unasked_holders))
        return False

    def _resize_window(self, batch: _Batch) -> None:
        seconds = self._clock.now - batch.start_time
        if seconds > LATE_REPLY_SECONDS:
            self._extra_vote_count //= 2
        elif seconds < PROMPT_REPLY_SECONDS:
            count = self._extra_vote_count + len(batch.fragments)
            self._extra_vote_count = min(count, MAX_BATCH_COUNT * MAX_BATCH_VOTE_COUNT)

    def _check_batch(self, batch: _Batch) -> None:
        if not self._check_replies(batch):
            self._clock.schedule_tick()
            return
        self._resize_window(batch)
        self._fetching[first_vote := next(iter(batch.fragments))].remove(batch)
        if not self._fetching[first_vote]:
            del self._fetching[first_vote]
        shared, arguments = (self._codec, batch.cell), (batch.slice_index, batch.fragments)
        callback = partial(self._handle_job_result, batch.slice_index, list(batch.fragments))
        self._outbox.submit_job(Job(rebuild_job_fragments, shared, arguments), callback)

    def _handle_job_result(
        self, slice_index: int, votes: list[VoteKey], fragments: list[Fragment] | None
    ) -> None:
        if self._is_closed:
            return
        state = self._votes[slice_index]
        state.pending.difference_update(votes)
        state.failed |= set(votes).difference(item[:2] for item in fragments or ())
        self._batch_count -= 1
        self._clock.schedule_check(self._clock.now)
        if fragments:
            self._outbox.count_mark(Mark.VOTE_BATCH_REBUILT)
            self._store.add_fragments(fragments)
            self._store.save_fragments()  # otherwise the whole slice would stay in memory
            self._disk.request_sync()
