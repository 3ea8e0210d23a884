"""The cell leader's view of which fragments of which votes are durable."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec import Struct, field

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.dispersal import (
    DispersalRequest,
    FragmentHolders,
    Receipt,
    Receipts,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import Admissions, VoteId, combine_vote_ids
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.roles.leader.paced_sender import PacedSender, Topic

PROGRESS_STEP_COUNT = 8
# If more holders lack a vote, the cause is more likely one of its delegates than their silence.
MAX_SILENT_HOLDER_PERCENT = 25


class _Receipts(Struct, gc=False):  # there is one for each vote of the height
    own_bitmap: int = 0  # of the fragments that their own holder has stored
    # One more fragment for each holder, so that losing a holder loses at most two that count.
    extra_indices: dict[int, int] = field(default_factory=dict)
    progress_time: float = 0.0
    upload_deadline: float = -math.inf  # for a phone's vote to reach a delegate after the first
    stall_count: int = 0
    is_hedged: bool = False
    requested_bitmap: int = 0  # of the fragments that `request_returned_fragments` has asked for


class DispersalTracker:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        sender: PacedSender,
        height: int,
        cell: Cell,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._sender = sender
        # Only the voter itself, or a holder that has received its vote, can announce a vote.
        # Fragments alone admit nothing.
        self.announced: dict[int, tuple[VoteId, int]] = {}  # voter -> (vote id, announcer)
        self.announced_voters = NO_PEERS  # the keys of `announced`
        # Neither has a committed vote, so no scan grows with the votes so far.
        self.uncommitted: dict[int, tuple[VoteId, int]] = {}  # a part of `announced`
        self.durable: Admissions = {}
        self._committed: set[int] = set()
        self.is_compact = True  # whether one receipt may cover several votes
        self.progress_time = -math.inf  # of the last new announcement or receipt
        self.request_time = -math.inf  # of the last request to disperse fragments again
        self.poll_delay_seconds = 0.0  # how much later than usual it asks for a vote's receipts
        self._return_time = -math.inf  # when a holder has last joined `_returned_bitmap`
        self._height = height
        self._cell = cell
        self._fragment_indices = {holder: index for index, holder in enumerate(cell.holders)}
        self._receipts: dict[tuple[int, VoteId], _Receipts] = defaultdict(_Receipts)
        # By voter: the compact receipts, with their holders, that wait for its announcement.
        self._early_receipts: defaultdict[int, dict[tuple[int, int], Receipt]] = defaultdict(dict)
        self._request = PendingRequest(detector)
        self._unreachable = NO_PEERS
        self._reachable_bitmap = (1 << len(cell.holders)) - 1
        self._returned_bitmap = 0  # of the holders that were unreachable, and have sent receipts
        self._absent_bitmap = 0  # of those that were unreachable, and have sent none since
        # Of the last request for receipts: its votes, its time, and the holders that have answered.
        self._polled_voters: list[int] = []
        self._poll_time = -math.inf
        self._answered_bitmap = 0
        self._placements: FragmentHolders = dict(enumerate(cell.holders))

    def add_announcement(self, voter: int, vote_id: VoteId, announcer: int) -> None:
        if (previous := self.announced.get(voter)) != (vote_id, announcer):
            if previous is not None and voter not in (previous[1], announcer):
                deadline = self._clock.now + self._timing.ping_timeout_seconds
                self._receipts[voter, vote_id].upload_deadline = deadline
            self.announced[voter] = (vote_id, announcer)
            self.announced_voters |= PeerSet.from_index(voter)
            if voter not in self._committed:
                self.uncommitted[voter] = (vote_id, announcer)
            self._receipts[voter, vote_id].progress_time = self.progress_time = self._clock.now
        for (holder, _), receipt in self._early_receipts.pop(voter, {}).items():
            self._check_receipt(holder, receipt)
        self._check_vote(voter)

    def withdraw_announcement(self, voter: int, announcer: int) -> None:
        """Forget the vote that `announcer` has lost. Its other votes may be on their way.

        The receipts from an earlier delegate can cause a request that overtakes the upload.
        """
        if (vote := self.uncommitted.get(voter)) is None or vote[1] != announcer:
            return
        if self._clock.now >= self._receipts[voter, vote[0]].upload_deadline:
            del self.announced[voter], self.uncommitted[voter]
            self.announced_voters -= PeerSet.from_index(voter)

    def record_commit(self, voters: Iterable[int]) -> None:
        for voter in voters:
            self._committed.add(voter)
            self.uncommitted.pop(voter, None)
            self.durable.pop(voter, None)

    def list_pending_voters(self, admitted: Admissions) -> list[int]:
        """Return the voters whose announced votes may yet become durable."""
        return list(self._select_pending(self.uncommitted.items(), admitted))

    def has_pending_voter(self, admitted: Admissions) -> bool:
        """The newest votes are the likeliest, so it rarely examines more than one."""
        newest = self._select_pending(reversed(self.uncommitted.items()), admitted)
        return next(newest, None) is not None

    def _select_pending(
        self, votes: Iterable[tuple[int, tuple[VoteId, int]]], admitted: Admissions
    ) -> Iterator[int]:
        durable, suspected = self.durable, self._detector.suspected
        return (
            voter
            for voter, (_, announcer) in votes
            if voter not in admitted and voter not in durable and announcer not in suspected
        )

    def handle_receipts(self, sender: int, message: Receipts) -> None:
        if sender not in self._fragment_indices:
            raise RemoteProtocolError(f"peer {sender} is no holder of cell {self._cell.index}")
        self._answered_bitmap |= (bit := 1 << self._fragment_indices[sender])
        if bit & self._absent_bitmap:
            self._absent_bitmap ^= bit
            self._returned_bitmap |= bit
            self._return_time = self._clock.now
        for receipt in message.receipts:
            self._check_receipt(sender, receipt)

    def _check_receipt(self, holder: int, receipt: Receipt) -> None:
        index, voters, checksum = receipt
        vote_ids = [checksum]
        if len(voters) > 1:
            if (unknown := next((v for v in voters if v not in self.announced), None)) is not None:
                self._early_receipts[unknown][holder, index] = receipt
                return
            vote_ids = [self.announced[voter][0] for voter in voters]
        if combine_vote_ids(vote_ids) != checksum:  # some voter has sent two vectors
            self._outbox.count_mark(Mark.RECEIPTS_MISMATCHED)
            self.is_compact = False
        elif index < len(self._fragment_indices):
            for voter, vote_id in zip(voters, vote_ids, strict=True):
                self._add_receipt(holder, voter, vote_id, index)

    def _add_receipt(self, holder: int, voter: int, vote_id: VoteId, index: int) -> None:
        receipts = self._receipts[voter, vote_id]
        if index == self._fragment_indices[holder]:
            if receipts.own_bitmap >> index & 1:
                return
            receipts.own_bitmap |= 1 << index
        elif receipts.extra_indices.get(holder) != index and (
            holder not in receipts.extra_indices or self._placements.get(index) == holder
        ):
            receipts.extra_indices[holder] = index
        else:
            return
        receipts.progress_time = self.progress_time = self._clock.now
        count = receipts.own_bitmap.bit_count() + len(receipts.extra_indices)
        if count >= self._cell.required_fragment_count:
            self._check_vote(voter)

    def find_unreported_votes(self, votes: Admissions) -> dict[int, Admissions]:
        """Return, by holder, those of `votes` of which it has not reported its own fragment."""
        holders, unreported = self._cell.holders, defaultdict[int, Admissions](dict)
        all_indices = PeerSet.from_range(0, len(holders))
        for voter, vote_id in votes.items():
            for index in all_indices - PeerSet(self._receipts[voter, vote_id].own_bitmap):
                unreported[holders[index]][voter] = vote_id
        return unreported

    def find_lacking_holders(self, votes: Admissions, required_count: int) -> PeerSet:
        """Return the holders without a receipt for a vote that has fewer than `required_count`."""
        bitmap = -1
        for vote in votes.items():
            if (own_bitmap := self._receipts[vote].own_bitmap).bit_count() < required_count:
                bitmap &= own_bitmap
        indices = self._fragment_indices.items()
        return PeerSet.from_indices(holder for holder, index in indices if not bitmap >> index & 1)

    def request_missing_fragments(self, admitted: Admissions) -> None:
        self._update_placements()
        # A delegate on a slow link disperses its share of the pending votes one after the other.
        if queue_delay := self._detector.delays.find_max_delay(holders := self._cell.holders):
            queue_delay *= math.ceil(len(self.list_pending_voters(admitted)) / len(holders))
        for voter, (vote_id, announcer) in self.uncommitted.items():
            if voter in admitted or self._check_vote(voter):
                continue
            if not self._detector.watch_peer(announcer):
                continue
            receipts = self._receipts[voter, vote_id]
            timeout = self._timing.ping_timeout_seconds
            if receipts.own_bitmap:
                timeout = self._timing.ping_interval_seconds
            timeout += max(queue_delay, self._detector.delays.get_delay(announcer))
            timeout += self.poll_delay_seconds
            is_stalled = self._clock.now > receipts.progress_time + timeout
            # The backoff starts again once many holders have returned or stored their fragments.
            counts = (len(self._unreachable), receipts.own_bitmap.bit_count())
            key = (voter, *(PROGRESS_STEP_COUNT * n // len(self._cell.holders) for n in counts))
            if is_stalled and self._request.is_due(announcer, key):
                skipped_bitmap = self._get_durable_bitmap(receipts)
            elif (
                self._reachable_bitmap.bit_count() < self._cell.required_fragment_count
                and not is_stalled
                # A delegate that still awaits a phone's vote would report all of its votes as lost.
                and (announcer == voter or receipts.own_bitmap)
                and self._request.is_due(
                    announcer, (voter, self._unreachable), self._timing.demand_lease_seconds
                )
            ):
                skipped_bitmap = self._get_durable_bitmap(receipts) | self._reachable_bitmap
            else:
                continue
            placements = {i: h for i, h in self._placements.items() if not skipped_bitmap >> i & 1}
            if is_stalled:
                receipts.stall_count += 1
                if receipts.stall_count % 2 == 0:
                    placements |= self._find_other_holders(receipts, placements)
            request = DispersalRequest(self._height, voter, vote_id, placements, self._unreachable)
            self._sender.send_message(Topic.FRAGMENTS, voter, announcer, request)
            self.request_time = self._clock.now

    def record_receipt_request(self, voters: list[int]) -> None:
        self._polled_voters, self._poll_time, self._answered_bitmap = voters, self._clock.now, 0

    def request_returned_fragments(self, admitted: Admissions, is_batch_due: bool) -> None:
        """After a heal, ask for the fragments that the last batch of receipts shows as missing.

        It moves no fragment to another holder, so it need not wait for the last one to return.
        """
        self._update_placements()
        holders, returned = self._cell.holders, self._returned_bitmap
        if returned.bit_count() <= len(holders) - self._cell.required_fragment_count:
            return
        if self._clock.now > self._return_time + self._timing.max_retry_delay_seconds:
            self._returned_bitmap = 0
            return
        deadline = self._poll_time + self._detector.hedge_timeout_seconds
        if not (is_batch_due or self._clock.check_deadline(deadline)):
            return
        answered_bitmap = self._answered_bitmap & self._reachable_bitmap
        for voter in set(self.list_pending_voters(admitted)).intersection(self._polled_voters):
            vote_id, announcer = self.uncommitted[voter]
            receipts = self._receipts[voter, vote_id]
            bitmap = answered_bitmap & ~receipts.requested_bitmap
            if (bitmap := bitmap & ~self._get_durable_bitmap(receipts)) and receipts.own_bitmap:
                receipts.requested_bitmap |= bitmap
                receipts.progress_time = self.request_time = self._clock.now
                placements = {i: holder for i, holder in enumerate(holders) if bitmap >> i & 1}
                request = DispersalRequest(self._height, voter, vote_id, placements, NO_PEERS)
                self._outbox.send_message(announcer, request)
        self._polled_voters = []

    def hedge_last_votes(self, admitted: Admissions) -> None:
        """Ask once for the fragments that the cell's last votes lack, long before any suspicion.

        Call it only when no other vote is expected. Holders then report each fragment unasked.
        """
        holders, pending = self._cell.holders, self.list_pending_voters(admitted)
        votes = [(voter, *self.uncommitted[voter]) for voter in pending]
        counts = (
            self._receipts[voter, vote_id].own_bitmap.bit_count() for voter, vote_id, _ in votes
        )
        if min(counts, default=0) < self._cell.slice_count:  # an upload is still in transit
            return
        timeout = self._detector.hedge_timeout_seconds + self._detector.delays.find_max_delay(
            holders
        )
        if not self._clock.check_deadline(self.progress_time + timeout):
            return
        for voter, vote_id, announcer in votes:
            if (receipts := self._receipts[voter, vote_id]).is_hedged or self._check_vote(voter):
                continue
            receipts.is_hedged, bitmap = True, self._get_durable_bitmap(receipts)
            placements = {i: h for i, h in self._placements.items() if not bitmap >> i & 1}
            if 100 * len(placements) <= MAX_SILENT_HOLDER_PERCENT * len(holders):
                placements |= self._find_other_holders(receipts, placements)
            self._outbox.count_mark(Mark.LAST_VOTE_HEDGED)
            request = DispersalRequest(
                self._height, voter, vote_id, placements, self._unreachable, is_hedge=True
            )
            self._outbox.send_message(announcer, request)
            self._outbox.send_trailer(announcer)

    def _find_other_holders(self, receipts: _Receipts, indices: Iterable[int]) -> FragmentHolders:
        """Move the fragments `indices` to holders that the disperser is known to reach."""
        reached = receipts.own_bitmap & self._reachable_bitmap
        holders = [
            holder
            for holder, index in reversed(self._fragment_indices.items())
            if reached >> index & 1 and holder not in receipts.extra_indices
        ]
        return dict(zip(indices, holders, strict=False))

    def _check_vote(self, voter: int) -> bool:
        """Return whether enough distinct fragments are durable on reachable holders."""
        if voter not in self.durable and voter in self.uncommitted:
            self._update_placements()
            vote_id = self.announced[voter][0]
            bitmap = self._get_durable_bitmap(self._receipts[voter, vote_id])
            if bitmap.bit_count() >= self._cell.required_fragment_count:
                self.durable[voter] = vote_id
                self._sender.cancel_messages(Topic.FRAGMENTS, [voter])
        return voter in self.durable

    def _get_durable_bitmap(self, receipts: _Receipts) -> int:
        bitmap = receipts.own_bitmap & self._reachable_bitmap
        for holder, index in receipts.extra_indices.items():
            if holder not in self._unreachable:
                bitmap |= 1 << index
        return bitmap

    def _update_placements(self) -> None:
        """Give each fragment of an unreachable holder to a different reachable holder."""
        unreachable = self._detector.suspected & self._cell.rule.members
        if unreachable == self._unreachable:
            return
        if self._unreachable - unreachable:  # the holders that return explain the earlier stalls
            for receipts in self._receipts.values():
                receipts.stall_count = 0
        self._unreachable = unreachable
        self._placements = self._cell.assign_fragments(unreachable)
        indices = self._fragment_indices.items()
        self._reachable_bitmap = sum(1 << i for holder, i in indices if holder not in unreachable)
        self._absent_bitmap |= ((1 << len(self._cell.holders)) - 1) ^ self._reachable_bitmap
        self._returned_bitmap &= self._reachable_bitmap
