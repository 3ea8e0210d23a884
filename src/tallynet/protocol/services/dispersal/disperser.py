"""Adds parity to votes, and sends one fragment of each to each holder of the cell.

The fragment of an absent holder also goes to a substitute. Each slice also goes to its standby,
except early in a voting whose counts are streamed. When a whole cell votes at once, votes are
batched instead, and standbys get nothing: the links are busy, and the round is too short for a loss
to be likely.

Two delegates get each late vote. Each sends a share of the fragments, and also the other share
unless it soon hears from its *partner*. See journal/decisions/late-votes.md.

Early in a long voting, a fast delegate *offloads* votes to slower holders, its *helpers*, and takes
over in the same way. That lowers the highest upload; see journal/decisions/dispersal.md.
"""

import math
from collections import deque
from collections.abc import Callable, Collection, Mapping
from functools import lru_cache
from itertools import islice
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.chain.vote_slices import build_fragments, decode_vote
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import (
    DispersalRequest,
    DispersalSplit,
    Fragment,
    OffloadedVote,
    SlowDelegateNotice,
    Upload,
    UploadBase,
    UploadRequest,
)
from tallynet.protocol.messages.gateway import PhoneUpload
from tallynet.protocol.placement.delegation import (
    can_disperse_large_vote,
    compute_slice_bytes,
    count_first_fragments,
    get_delegates,
    is_replicated,
    is_worth_batching,
    list_helpers,
    uses_bases,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import VoteId
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.dispersal.burst import Burst
from tallynet.protocol.services.dispersal.fragment_sender import Dispersal, FragmentSender
from tallynet.protocol.services.dispersal.upload_bases import UploadBases
from tallynet.protocol.services.dispersal.vote_batch import VoteBatch
from tallynet.protocol.versions import VERSION_8
from tallynet.tally.codec import VectorCodec
from tallynet.tally.vector import Vector

# A delegate waits this fraction of its hedge timeout, about a round trip, for its partner to start.
TAKEOVER_TIMEOUT_FRACTION = 1 / 3
VOTE_QUOTA = 1  # the votes that a delegate disperses itself before it offloads any


class _Takeover(NamedTuple):
    time: float
    partner: int
    dispersal: Dispersal


@lru_cache(maxsize=2)
def _list_substitutes(cell: Cell, absent: PeerSet) -> list[tuple[int, int]]:
    """Return (fragment index, other holder) for each holder that is absent."""
    if not absent or 2 * len(absent) >= len(cell.holders):  # then the cell admits nothing
        return []
    assigned = cell.assign_fragments(absent).items()
    return [(index, holder) for index, holder in assigned if cell.holders[index] in absent]


@lru_cache(maxsize=2)
def _list_replicas(cell: Cell, absent: PeerSet, count: int) -> list[tuple[int, int]]:
    """Return each (slice index, holder) by which every slice is on `count` present holders."""
    return [
        (index, holder)
        for index in range(cell.slice_count)
        for holder in cell.list_slice_holders(index, absent)[:count]
        if holder != cell.holders[index]
    ]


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
        on_eviction: Callable[[int, VoteId], None],
        needs_replicas: Callable[[], bool],
        is_voting_ending: Callable[[], bool],
        has_standbys: Callable[[], bool] = lambda: False,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._on_vote = on_vote
        self._on_eviction = on_eviction
        self._needs_replicas = needs_replicas
        self._is_voting_ending = is_voting_ending
        self._has_standbys = has_standbys
        self._epoch = epoch
        self._cell = cell
        self._codec = codec
        self._bases = bases
        self._dispersals: dict[int, Dispersal] = {}  # by voter
        self._phone_dispersals: deque[Dispersal] = deque()  # oldest first
        self._absent = NO_PEERS  # according to the cell's leader
        self.burst = Burst(environment, len(cell.holders) + len(cell.other_voters))
        self._batch = VoteBatch(environment, epoch, self.burst, self.get_delegates)
        self._sender = FragmentSender(environment, detector, epoch)
        self._takeovers: list[_Takeover] = []
        self._dispersed_by: set[tuple[int, int]] = set()  # (sender, voter) of the fragments here

    def get_delegates(self, slice_bytes: int = 0) -> Mapping[int, int]:
        """After a rebalance they take milliseconds, for which the last labels must not wait."""
        return get_delegates(self._epoch.layout, self._cell, self._epoch.height, slice_bytes)

    @property
    def is_idle(self) -> bool:
        return not self._batch.dispersals and self._sender.is_idle

    @property
    def voters(self) -> list[int]:
        """Those whose votes this peer has dispersed."""
        return list(self._dispersals)

    @property
    def absent_holders(self) -> PeerSet:
        return (self._absent | self._detector.suspected) & self._cell.rule.members

    def has_vote(self, voter: int, vote_id: VoteId) -> bool:
        return voter in self._dispersals and self._dispersals[voter].vote_id == vote_id

    def stop_sending(self) -> None:
        self._sender.is_ended = True

    def set_absent_peers(self, absent: PeerSet) -> None:
        self._absent = absent

    def record_fragments(self, sender: int, fragments: list[Fragment]) -> None:
        """Their votes are dispersed already, so a batch does not wait for them."""
        self.burst.record_votes(len(fragments))
        self._dispersed_by.update((sender, fragment.voter) for fragment in fragments)
        if self._batch.record_votes([fragment.voter for fragment in fragments]):
            self.check_timeouts()

    def disperse_vote(
        self,
        voter: int,
        vote_id: VoteId,
        slices: list[bytes],
        vector: Vector | None = None,
        split: DispersalSplit | None = None,
        fragments: list[bytes] | None = None,
    ) -> None:
        """With `fragments`, it is one of a gateway's batch, which the next check sends together."""
        self.burst.record_votes(0)
        is_deferred = fragments is not None
        fragments = fragments or build_fragments(self._codec, self._cell, vote_id, slices, vector)
        if voter != self._index:  # its own vote is on its disk, and has not been checked
            self._on_vote(voter, vote_id, fragments)
        dispersal = self._dispersals[voter] = Dispersal(
            voter, vote_id, fragments, is_late=split is not None
        )
        self._batch.record_votes([voter])
        if self._should_decline(voter):  # it sends the fragments only if the leader asks for them
            dispersal.unsent_indices = set(range(len(fragments)))
            if split is None:  # otherwise the partner takes over
                self._outbox.send_message(voter, SlowDelegateNotice(self._epoch.height))
        elif split is not None:
            self._start_split(dispersal, split)
        elif vector is not None and (helper := self._select_helper(dispersal)) is not None:
            self._offload_vote(dispersal, vector, helper)
        else:
            self._batch.add_vote(dispersal, slices)
        if is_deferred:
            self._clock.schedule_check(self._clock.now)
        else:
            self.check_timeouts()

    def forward_fragments(self, dispersal: Dispersal, indices: list[int]) -> None:
        """Send those of a vote that is still being uploaded."""
        self._queue_fragments(dispersal, indices)
        self._sender.check_timeouts()

    def complete_dispersal(
        self, dispersal: Dispersal, slices: list[bytes], delivered: Mapping[int, bytes]
    ) -> None:
        """Send the fragments of that vote, except those that are `delivered` to present holders."""
        voter, cell, absent = dispersal.voter, self._cell, self.absent_holders
        dispersal.fragments = build_fragments(self._codec, cell, dispersal.vote_id, slices)
        self._on_vote(voter, dispersal.vote_id, dispersal.fragments)
        self._dispersals[voter] = dispersal
        indices = [
            index
            for index, fragment in enumerate(dispersal.fragments)
            if delivered.get(index) != fragment or cell.holders[index] in absent
        ]
        self.forward_fragments(dispersal, indices)

    def handle_upload(self, sender: int, upload: Upload) -> None:
        if (previous := self._dispersals.get(sender)) is not None and self._is_queued(previous):
            return  # this bounds the queue; the leader asks for a vote that does not arrive
        holders, split = self._cell.rule.members, upload.split
        if split is not None and not (split.partner in holders and self._index in holders):
            raise RemoteProtocolError(f"{split} does not fit cell {self._cell.index}")
        if len(upload.slices) not in (1, self._cell.slice_count):
            raise RemoteProtocolError(f"the upload does not fit cell {self._cell.index}")
        if self._should_return_upload(sender, upload):
            self._outbox.send_message(sender, UploadRequest(self._epoch.height))
            return
        slices, vector = upload.slices, None
        if sender != self._index:
            if (vector := self._decode_upload(sender, upload)) is None:
                return
            member = self._epoch.registry.members[sender]
            if uses_bases(member, self._cell):
                route = (sender, self._index)
                self._bases.add_base(route, self._epoch.height, upload.vote_id, vector)
            if upload.base_id or len(slices) != self._cell.slice_count:
                slices = self._codec.encode_slices(vector, self._cell.slice_count)
        self.disperse_vote(sender, upload.vote_id, slices, vector, split)

    def handle_base(self, sender: int, base: UploadBase) -> None:
        if not uses_bases(self._epoch.registry.members[sender], self._cell):
            raise RemoteProtocolError(f"cell {self._cell.index} keeps no base of peer {sender}")
        if (vector := decode_vote(self._codec, [base.payload], base.vote_id)) is not None:
            self._bases.add_previous_vote((sender, self._index), base.vote_id, vector)

    def handle_offloaded_vote(self, delegate: int, message: OffloadedVote) -> None:
        """A busy helper does nothing, so that `delegate` takes over."""
        cell, voter, vote_id = self._cell, message.voter, message.vote_id
        if voter not in cell.voters:
            raise RemoteProtocolError(f"peer {voter} is no voter of cell {cell.index}")
        if (
            not self.is_idle
            or self._detector.delays.is_uplink_overstated
            or (vector := decode_vote(self._codec, [message.payload], vote_id)) is None
        ):
            return
        slices = self._codec.encode_slices(vector, cell.slice_count)
        fragments = build_fragments(self._codec, cell, vote_id, slices, vector)
        indices = dict.fromkeys([cell.holders.index(delegate), *range(len(fragments))])
        self._outbox.count_mark(Mark.VOTE_OFFLOADED)
        self._queue_fragments(Dispersal(voter, vote_id, fragments), indices.keys())
        self._sender.check_timeouts()

    def handle_phone_upload(self, gateway: int, upload: PhoneUpload) -> None:
        voter, vote_id, cell = upload.voter, upload.vote_id, self._cell
        if voter not in cell.voters or len(upload.slices) != cell.slice_count:
            raise RemoteProtocolError(f"the vote of phone {voter} does not fit cell {cell.index}")
        if self.has_vote(voter, vote_id):
            return  # the leader asks for any fragment that is missing
        is_own = gateway == self._index
        if not is_own and decode_vote(self._codec, upload.slices, vote_id) is None:
            self._outbox.count_mark(Mark.UPLOAD_REFUSED)
            return
        self._evict_phone_votes()
        fragments = upload.fragments if is_own else None
        self.disperse_vote(voter, vote_id, upload.slices, fragments=fragments)
        self._phone_dispersals.append(self._dispersals[voter])

    def _evict_phone_votes(self) -> None:
        """Keep each for one request of the leader. After a later one, its gateway uploads again."""
        dispersals = self._phone_dispersals
        sent_time = self._clock.now - self._timing.max_retry_delay_seconds
        while dispersals and not self._is_queued(oldest := dispersals[0]):
            if oldest.sent_time > sent_time:
                return
            if self._dispersals.get(dispersals.popleft().voter) is oldest:
                del self._dispersals[oldest.voter]
            self._on_eviction(oldest.voter, oldest.vote_id)

    def _should_return_upload(self, voter: int, upload: Upload) -> bool:
        """Under half of the registered rate, this peer takes longer than `voter` itself would."""
        members, measured_kbps = self._epoch.registry.members, self._detector.delays.measured_kbps
        return (
            0 < 2 * measured_kbps < self._epoch.layout.placement.get_rate(self._index)
            and len(upload.slices) == self._cell.slice_count > 1
            and not is_worth_batching(upload.slices)
            and can_disperse_large_vote(members[voter], self._cell)
            and self.get_delegates(compute_slice_bytes(upload.slices)).get(voter) == self._index
        )

    def _decode_upload(self, sender: int, upload: Upload) -> Vector | None:
        """An admitted vote that no holder can count would cost the attempt."""
        if upload.base_id is None:
            if (vector := decode_vote(self._codec, upload.slices, upload.vote_id)) is None:
                self._outbox.count_mark(Mark.UPLOAD_REFUSED)
            return vector
        if (
            vector := self._bases.decode_upload((sender, self._index), self._codec, upload)
        ) is None:
            self._outbox.send_message(sender, UploadRequest(self._epoch.height))
        else:
            self._outbox.count_mark(Mark.DELTA_UPLOAD_DECODED)
        return vector

    def handle_request(self, sender: int, request: DispersalRequest) -> None:
        holders = self._cell.holders
        dispersal = self._dispersals.get(request.voter)
        if dispersal is None or dispersal.vote_id != request.vote_id:
            self._outbox.send_message(
                sender, UploadRequest(self._epoch.height, voter=request.voter)
            )
            return
        self._detector.adopt_suspicions(request.unreachable)
        if sender == request.voter != self._index and not self._is_queued(dispersal):
            self._check_holder_links(dispersal, request)
        # A fragment that may still be in transit is not sent again.
        delay = self._timing.pull_delay_seconds + self._detector.delays.find_max_delay(holders)
        settled_time = self._clock.now - delay
        is_hedged = request.is_hedge and not self._is_queued(dispersal)
        for fragment_index, holder in request.placements.items():
            if fragment_index >= len(holders) or holder not in self._cell.rule.members:
                raise RemoteProtocolError(
                    f"fragment_index {fragment_index} or holder {holder} is not in the cell"
                )
            is_settled = dispersal not in self._batch.dispersals and all(
                dispersal.sent_times.get((fragment_index, peer), settled_time) <= settled_time
                for peer in (holder, holders[fragment_index])
            )
            if not (is_settled or is_hedged or holders[fragment_index] in request.unreachable):
                continue
            if holder != holders[fragment_index] and self._sender.queue_copy(
                dispersal, fragment_index, holder
            ):
                self._outbox.count_mark(Mark.FRAGMENT_REDIRECTED)
            elif is_settled or fragment_index in dispersal.unsent_indices:
                dispersal.unsent_indices.discard(fragment_index)
                self._outbox.count_mark(Mark.FRAGMENT_SENT_AGAIN)
                self._sender.queue_fragment(dispersal, fragment_index, holder)
        self.check_timeouts()

    def check_timeouts(self) -> None:
        for dispersal in self._batch.take_due_votes():
            self._queue_fragments(dispersal, range(len(self._cell.holders)))
        if self._takeovers:
            self._check_takeovers()
        self._sender.check_timeouts()

    def _is_queued(self, dispersal: Dispersal) -> bool:
        return bool(dispersal.queued_count) or dispersal in self._batch.dispersals

    def _check_holder_links(self, dispersal: Dispersal, request: DispersalRequest) -> None:
        """Return the vote if this peer has long missed a holder that the leader reaches.

        The voter cannot tell that from an overload, and would wait longer than its cell.
        """
        now, timeout = self._clock.now, self._timing.ping_timeout_seconds
        dispersal.request_time = min(dispersal.request_time, now)
        has_version_8 = self._epoch.settings.cluster_version >= VERSION_8
        if not has_version_8 or now < dispersal.request_time + timeout:
            return
        holders = PeerSet.from_indices(request.placements.values()) & self._cell.rule.members
        holders -= request.unreachable
        missed = holders & self._detector.suspected
        self._detector.ping_peers(islice(missed or holders, 1))  # a suspicion can predate a heal
        dispersal.blocked_time = min(dispersal.blocked_time, now) if missed else math.inf
        if now >= dispersal.blocked_time + timeout:
            self._outbox.send_message(dispersal.voter, SlowDelegateNotice(self._epoch.height))

    def _should_decline(self, voter: int) -> bool:
        if not self._detector.delays.is_uplink_overstated or voter == self._index:
            return False
        epoch = self._epoch
        return voter in epoch.registry.acceptors and epoch.settings.cluster_version >= VERSION_8

    def _start_split(self, dispersal: Dispersal, split: DispersalSplit) -> None:
        """Send the partner's own fragment first: it shows that this peer sends its share."""
        holders, lead_seconds = self._cell.holders, split.lead_milliseconds / 1000
        pair = (self._index, split.partner) if split.is_first else (split.partner, self._index)
        placement = self._epoch.layout.placement
        count = count_first_fragments(placement, pair, dispersal.fragments, lead_seconds)
        own_indices = range(count) if split.is_first else range(count, len(holders))
        indices = dict.fromkeys([*map(holders.index, pair), *own_indices])
        self._queue_fragments(dispersal, indices.keys())
        dispersal.unsent_indices = set(range(len(holders))).difference(indices)
        delay = TAKEOVER_TIMEOUT_FRACTION * self._detector.hedge_timeout_seconds
        time = self._clock.now + delay + split.is_first * lead_seconds
        self._takeovers.append(_Takeover(time, split.partner, dispersal))

    def _select_helper(self, dispersal: Dispersal) -> int | None:
        """Return a slower holder, if this peer has sent its quota and the voting will last."""
        cell, timing = self._cell, self._timing
        is_long = self._clock.now >= self.burst.end_time + timing.pull_delay_seconds
        is_small = is_replicated(max(map(len, dispersal.fragments)), cell.slice_count)
        if (
            len(self._dispersals) <= VOTE_QUOTA
            or not (is_long and is_small)
            or self._is_voting_ending()
        ):
            return None
        absent = self._absent | self._detector.suspected
        helpers = [
            peer
            for peer in list_helpers(self._epoch.layout, cell, self._index)
            if peer not in absent
        ]
        return helpers[dispersal.voter % len(helpers)] if helpers else None

    def _offload_vote(self, dispersal: Dispersal, vector: Vector, helper: int) -> None:
        (payload,) = self._codec.encode_slices(vector, 1)
        message = OffloadedVote(self._epoch.height, dispersal.voter, dispersal.vote_id, payload)
        self._outbox.send_message(helper, message)
        dispersal.unsent_indices = set(range(len(dispersal.fragments)))
        time = self._clock.now + self._detector.hedge_timeout_seconds
        self._takeovers.append(_Takeover(time, helper, dispersal))

    def _check_takeovers(self) -> None:
        takeovers, self._takeovers = self._takeovers, []
        for item in takeovers:
            if (item.partner, item.dispersal.voter) in self._dispersed_by:
                continue
            if item.partner in self._detector.suspected or self._clock.check_deadline(item.time):
                self._outbox.count_mark(Mark.SHARE_TAKEN_OVER)
                self._queue_fragments(item.dispersal, sorted(item.dispersal.unsent_indices))
                item.dispersal.unsent_indices.clear()
            else:
                self._takeovers.append(item)

    def _queue_fragments(self, dispersal: Dispersal, indices: Collection[int]) -> None:
        """Whoever sends the last fragment also sends the standbys their slices."""
        cell, sender, absent = self._cell, self._sender, self.absent_holders
        substitutes = [item for item in _list_substitutes(cell, absent) if item[0] in indices]
        # A large fragment goes only to the substitute of a holder that the leader misses.
        is_large = substitutes and not is_worth_batching([dispersal.fragments[i] for i in indices])
        skipped = {i for i, _ in substitutes if is_large and cell.holders[i] in self._absent}
        dispersal.unsent_indices |= skipped
        for index in indices:
            if index not in skipped:
                sender.queue_fragment(dispersal, index, cell.holders[index])
        for index, holder in substitutes:
            sender.queue_copy(dispersal, index, holder)
        is_burst = self._clock.now <= self.burst.end_time + self._timing.tick_interval_seconds
        is_small = is_replicated(max(map(len, dispersal.fragments)), cell.slice_count)
        is_due = is_small and not is_burst
        if dispersal.voter not in self._epoch.registry.acceptors:
            is_due = self._has_standbys()  # they would otherwise have the phone's vote rebuilt
        if len(cell.holders) - 1 in indices and is_due:
            count = 2 if dispersal.is_late or self._needs_replicas() else 1
            for index, holder in _list_replicas(cell, absent, count):
                sender.queue_copy(dispersal, index, holder, is_replica=True)
