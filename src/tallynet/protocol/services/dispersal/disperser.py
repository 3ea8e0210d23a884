"""Adds parity to votes, and sends one fragment of each to each holder of the cell.

The fragment of an absent holder also goes to a substitute, and each slice to its standby. When a
whole cell votes at once, votes are batched instead, and standbys get nothing: the links are busy,
and the round is too short for a loss to be likely.
"""

import itertools
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.chain.vote_slices import decode_vote
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import (
    DispersalRequest,
    Fragment,
    StoreFragments,
    Upload,
    UploadRequest,
)
from tallynet.protocol.messages.gateway import PhoneUpload
from tallynet.protocol.placement.delegation import (
    get_delegates,
    is_replicated,
    is_worth_batching,
    uses_bases,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.placement import MAX_KBPS, has_low_bandwidth
from tallynet.protocol.records.cell_log import VoteId
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.dispersal.upload_bases import UploadBases
from tallynet.tally.codec import VectorCodec
from tallynet.tally.erasure import encode_fragments

# Fragments go out over many connections at once, so TCP's congestion control does not limit their
# sum. Dispersal is therefore paced by the registered uplink rate, and runs ahead of the link by at
# most one burst. See journal/decisions/dispersal.md.
BURST_BYTES = 48_000
BURST_SECONDS = 0.25
# TCP repeats the last of several segments after two round trips (a tail loss probe), so large
# fragments must not queue for longer than one. A short burst costs more wake-ups.
LARGE_FRAGMENT_BURST_SECONDS = 0.05
# The share of the rate for messages. The rest is for the headers of further segments, and for the
# acknowledgements and receipts of the fragments that arrive meanwhile.
UPLINK_SHARE = 0.88
PACKET_OVERHEAD_BYTES = 100
# A connection sends only this much at once. TCP paces the rest of a longer message by itself.
INITIAL_WINDOW_BYTES = 14_600
# The queue for a holder grows with the voters. A message ends with the fragment that reaches this.
MAX_MESSAGE_BYTES = 2**20


@dataclass(eq=False)
class _Dispersal:
    voter: int
    vote_id: VoteId
    fragments: list[bytes]
    queued_count: int = 0
    sent_time: float = -math.inf  # when its last fragment has left the uplink, by the hint
    copies: set[tuple[int, int]] = field(default_factory=set)  # (fragment index, other holder)


# By holder, in the order of sending: the fragments, by index, that it gets in one message.
_Queue = dict[int, list[tuple[_Dispersal, int]]]


class _Transmission(NamedTuple):
    expiry: float
    holder: int
    session: int
    message: StoreFragments


@lru_cache(maxsize=2)
def _list_replicas(cell: Cell, absent: PeerSet) -> list[tuple[int, int]]:
    """Return each (slice index, holder) by which every slice is on two holders that are present."""
    return [
        (index, holder)
        for index in range(cell.slice_count)
        for holder in cell.list_slice_holders(index, absent)
        if holder != cell.holders[index]
    ]


def _take_message(queue: _Queue, max_bytes: int) -> tuple[int, list[tuple[_Dispersal, int]]]:
    """Remove the fragments of one message. Any others for its holder move to the queue's end."""
    items = queue.pop(holder := next(iter(queue)))
    sizes = itertools.accumulate(len(dispersal.fragments[index]) for dispersal, index in items)
    count = 1 + sum(1 for _ in itertools.takewhile(max_bytes.__gt__, sizes))
    if count < len(items):
        queue[holder] = items[count:]
    return holder, items[:count]


class Disperser:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        cell: Cell,
        codec: VectorCodec,
        bases: UploadBases,
        on_vote: Callable[[int, VoteId, list[bytes]], None],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._on_vote = on_vote
        self._epoch = epoch
        self._cell = cell
        self._codec = codec
        self._bases = bases
        self._dispersals: dict[int, _Dispersal] = {}  # by voter
        self._absent = NO_PEERS  # according to the cell's leader
        self._burst_end_time = math.inf  # finite once a vote of the cell has been seen
        self._batch: list[_Dispersal] = []  # not queued yet
        self._queue: _Queue = {}
        self._replica_queue: _Queue = {}  # an admission does not wait for it
        self._transmissions: list[_Transmission] = []  # the recent ones
        self._idle_time = -math.inf  # when the uplink has sent all earlier fragments, by the hint

    @cached_property
    def delegates(self) -> Mapping[int, int]:
        """After a rebalance they take milliseconds, for which the last labels must not wait."""
        return get_delegates(self._epoch.layout, self._cell, self._epoch.height)

    @cached_property
    def _expected_voters(self) -> set[int]:
        index, reachable = self._index, self._epoch.layout.reachable - self._epoch.ledger.voters
        voters = (v for v in (index, *self.delegates) if self.delegates.get(v, v) == index)
        return {voter for voter in voters if voter in reachable}

    @property
    def is_idle(self) -> bool:
        return (
            not (self._batch or self._queue or self._replica_queue)
            and self._clock.now >= self._idle_time
        )

    @property
    def voters(self) -> list[int]:
        """Those whose votes this peer has dispersed."""
        return list(self._dispersals)

    def set_absent_peers(self, absent: PeerSet) -> None:
        self._absent = absent

    def record_fragments(self, fragments: list[Fragment]) -> None:
        """Their votes are dispersed already, so a batch does not wait for them."""
        self._record_voting()
        if self._expected_voters:
            self._expected_voters.difference_update(fragment.voter for fragment in fragments)
            if self._batch and not self._expected_voters:
                self._queue_batch()
                self.check_timeouts()

    def disperse_vote(self, voter: int, vote_id: VoteId, slices: list[bytes]) -> None:
        self._record_voting()
        if voter != self._index:  # its own vote is on its disk, and has not been checked
            self._on_vote(voter, vote_id, slices)
        dispersal = _Dispersal(voter, vote_id, encode_fragments(slices, len(self._cell.holders)))
        self._dispersals[voter] = dispersal
        self._batch.append(dispersal)
        self._expected_voters.discard(voter)
        if not (self._expected_voters and is_worth_batching(slices)):
            self._queue_batch()
        self.check_timeouts()

    def handle_upload(self, sender: int, upload: Upload) -> None:
        if (previous := self._dispersals.get(sender)) is not None and self._is_queued(previous):
            return  # this bounds the queue; the leader asks for a vote that does not arrive
        if upload.base_id is None:
            self._handle_full_upload(sender, upload)
        else:
            self._handle_delta_upload(sender, upload)

    def handle_phone_upload(self, gateway: int, upload: PhoneUpload) -> None:
        voter, vote_id, cell = upload.voter, upload.vote_id, self._cell
        if voter not in cell.voters or len(upload.slices) != cell.slice_count:
            raise RemoteProtocolError(f"the vote of phone {voter} does not fit cell {cell.index}")
        if (previous := self._dispersals.get(voter)) is not None and previous.vote_id == vote_id:
            return  # the leader asks for any fragment that is missing
        if gateway != self._index and decode_vote(self._codec, upload.slices, vote_id) is None:
            self._outbox.count_mark(Mark.UPLOAD_REFUSED)
            return
        self.disperse_vote(voter, vote_id, upload.slices)

    def _handle_full_upload(self, sender: int, upload: Upload) -> None:
        if len(upload.slices) not in (1, self._cell.slice_count):
            raise RemoteProtocolError(f"the upload does not fit cell {self._cell.index}")
        slices = upload.slices
        if sender != self._index:
            # An admitted vote that no holder can count would cost the attempt.
            if (vector := decode_vote(self._codec, upload.slices, upload.vote_id)) is None:
                self._outbox.count_mark(Mark.UPLOAD_REFUSED)
                return
            member = self._epoch.registry.members[sender]
            # The parity of an intermittent voter's own encoding might not match another one.
            if member.is_intermittent or len(slices) != self._cell.slice_count:
                slices = self._codec.encode_slices(vector, self._cell.slice_count)
            if uses_bases(member, self._cell):
                route = (sender, self._index)
                self._bases.add_base(route, self._epoch.height, upload.vote_id, vector)
        self.disperse_vote(sender, upload.vote_id, slices)

    def _handle_delta_upload(self, sender: int, upload: Upload) -> None:
        route, height = (sender, self._index), self._epoch.height
        if (vector := self._bases.decode_upload(route, self._codec, upload)) is None:
            self._outbox.send_message(sender, UploadRequest(height))
            return
        self._outbox.count_mark(Mark.DELTA_UPLOAD_DECODED)
        self._bases.add_base(route, height, upload.vote_id, vector)
        slices = self._codec.encode_slices(vector, self._cell.slice_count)
        self.disperse_vote(sender, upload.vote_id, slices)

    def handle_request(self, sender: int, request: DispersalRequest) -> None:
        holders = self._cell.holders
        dispersal = self._dispersals.get(request.voter)
        if dispersal is None or dispersal.vote_id != request.vote_id:
            self._outbox.send_message(sender, UploadRequest(self._epoch.height))
            return
        self._detector.adopt_suspicions(request.unreachable)
        # A fragment that may still be in transit is not sent again.
        delay = self._timing.pull_delay_seconds + self._detector.delays.find_max_delay(holders)
        is_settled = not self._is_queued(dispersal) and (
            self._clock.now >= dispersal.sent_time + delay
        )
        for fragment_index, holder in request.placements.items():
            if fragment_index >= len(holders) or holder not in self._cell.rule.members:
                raise RemoteProtocolError(
                    f"fragment_index {fragment_index} or holder {holder} is not in the cell"
                )
            if holder != holders[fragment_index] and self._queue_copy(
                dispersal, fragment_index, holder
            ):
                self._outbox.count_mark(Mark.FRAGMENT_REDIRECTED)
            elif is_settled:
                self._outbox.count_mark(Mark.FRAGMENT_SENT_AGAIN)
                self._queue_fragment(dispersal, fragment_index, holder)
        self.check_timeouts()

    def check_timeouts(self) -> None:
        if self._batch and self._clock.check_deadline(self._burst_end_time):
            self._queue_batch()
        if self._transmissions:
            self._repeat_lost_messages()
        if self._queue or self._replica_queue:
            self._send_fragments()

    def _is_queued(self, dispersal: _Dispersal) -> bool:
        return bool(dispersal.queued_count) or dispersal in self._batch

    def _record_voting(self) -> None:
        if self._burst_end_time == math.inf:
            self._burst_end_time = self._clock.now + self._timing.burst_window_seconds

    def _repeat_lost_messages(self) -> None:
        """A connection that the other side has dropped fails at its first use, so send again."""
        transmissions, self._transmissions = self._transmissions, []
        for item in transmissions:
            if self._clock.now > item.expiry:
                continue
            if self._detector.get_session(item.holder) == item.session:
                self._transmissions.append(item)
            else:
                self._outbox.send_message(item.holder, item.message)

    def _queue_batch(self) -> None:
        cell, batch, self._batch = self._cell, self._batch, []
        absent = (self._absent | self._detector.suspected) & cell.rule.members
        copies = []
        if absent and 2 * len(absent) < len(cell.holders):  # otherwise the cell admits nothing
            assigned = cell.assign_fragments(absent).items()
            copies = [
                (index, holder) for index, holder in assigned if cell.holders[index] in absent
            ]
        replicas = []
        if self._clock.now > self._burst_end_time + self._timing.tick_interval_seconds:
            replicas = _list_replicas(cell, absent)
        for dispersal in batch:
            for fragment_index, holder in enumerate(cell.holders):
                self._queue_fragment(dispersal, fragment_index, holder)
            for fragment_index, holder in copies:
                self._queue_copy(dispersal, fragment_index, holder)
            if is_replicated(len(dispersal.fragments[-1]), cell.slice_count):
                for fragment_index, holder in replicas:
                    self._queue_copy(dispersal, fragment_index, holder, is_replica=True)

    def _queue_copy(
        self, dispersal: _Dispersal, fragment_index: int, holder: int, is_replica: bool = False
    ) -> bool:
        """Queue a fragment for another holder than its own. Return False if that has been done."""
        if is_new := (fragment_index, holder) not in dispersal.copies:
            dispersal.copies.add((fragment_index, holder))
            self._queue_fragment(dispersal, fragment_index, holder, is_replica)
        return is_new

    def _queue_fragment(
        self, dispersal: _Dispersal, fragment_index: int, holder: int, is_replica: bool = False
    ) -> None:
        dispersal.queued_count += 1
        queue = self._replica_queue if is_replica else self._queue
        queue.setdefault(holder, []).append((dispersal, fragment_index))

    def _send_fragments(self) -> None:
        now = self._clock.now
        kbps = (member := self._epoch.registry.members[self._index]).uplink_kbps
        # Left to TCP, the fragments would delay a thin uplink's receipts and pongs by minutes.
        is_thin = has_low_bandwidth(member)
        max_bytes = INITIAL_WINDOW_BYTES if is_thin else MAX_MESSAGE_BYTES
        # A measurement of `MAX_KBPS` is only a lower bound.
        seconds_per_byte = 0 if kbps in (0, MAX_KBPS) else 8 / 1000 / UPLINK_SHARE / kbps
        burst_seconds = LARGE_FRAGMENT_BURST_SECONDS
        if is_worth_batching(
            [d.fragments[i] for d, i in next(iter((self._queue or self._replica_queue).values()))]
        ):
            burst_seconds = max(BURST_SECONDS, BURST_BYTES * seconds_per_byte)
        self._idle_time = max(self._idle_time, now)
        while (
            queue := self._queue or self._replica_queue
        ) and self._idle_time < now + burst_seconds:
            holder, items = _take_message(queue, max_bytes)
            fragments = [Fragment(d.voter, d.vote_id, i, d.fragments[i]) for d, i in items]
            message = StoreFragments(self._epoch.height, fragments)
            self._outbox.send_message(holder, message)
            if holder not in self._detector.suspected:
                expiry = now + self._detector.hedge_timeout_seconds
                session = self._detector.get_session(holder)
                self._transmissions.append(_Transmission(expiry, holder, session, message))
            byte_count = PACKET_OVERHEAD_BYTES + sum(len(fragment.data) for fragment in fragments)
            paced_bytes = byte_count if is_thin else min(byte_count, INITIAL_WINDOW_BYTES)
            self._idle_time += paced_bytes * seconds_per_byte
            for dispersal, _ in items:
                dispersal.queued_count -= 1
                dispersal.sent_time = self._idle_time
        if queue:
            self._clock.schedule_check(self._idle_time - burst_seconds / 2)
