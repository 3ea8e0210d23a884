"""The cell leader's view of which fragments of which votes are durable."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.admission.cell_log import Admissions, VoteId
from tallynet.protocol.context import Context, Retries
from tallynet.protocol.messages import DispersalRequest, Placements, Receipts
from tallynet.protocol.serialization import RemoteProtocolError
from tallynet.protocol.topology.layout import Cell


@dataclass(slots=True)
class _Receipts:
    own_slots: int = 0  # bitmap of the slots that their own holder has stored
    # One more slot for each holder, so that losing a holder loses at most two counted fragments.
    extra_slots: dict[int, int] = field(default_factory=dict)
    progress_time: float = 0.0
    stall_count: int = 0


class DispersalTracker:
    def __init__(self, context: Context, height: int, cell: Cell) -> None:
        # Only the voter itself, or the peer that the leader asked to carry its vote over, can
        # announce a vote. Fragments alone admit nothing.
        self.announced: dict[int, tuple[VoteId, int]] = {}  # voter -> (vote id, announcer)
        self.durable: Admissions = {}
        self._context = context
        self._height = height
        self._cell = cell
        self._slots = {holder: slot for slot, holder in enumerate(cell.holders)}
        self._receipts: dict[tuple[int, VoteId], _Receipts] = defaultdict(_Receipts)
        self._retries = Retries(context)
        self._unreachable = NO_PEERS
        self._reachable_slots = (1 << len(cell.holders)) - 1
        self._placements: Placements = dict(enumerate(cell.holders))

    def add_announcement(self, voter: int, vote_id: VoteId, announcer: int) -> None:
        if self.announced.get(voter) != (vote_id, announcer):
            self.announced[voter] = (vote_id, announcer)
            self._receipts[voter, vote_id].progress_time = self._context.now
        self._check_vote(voter)

    def handle_receipts(self, sender: int, message: Receipts) -> None:
        own_slot, now = self._slots.get(sender), self._context.now
        required_count = self._cell.required_fragment_count
        if own_slot is None:
            raise RemoteProtocolError(f"peer {sender} is no holder of cell {self._cell.index}")
        for voter, vote_id, slot in message.receipts:
            receipts = self._receipts[voter, vote_id]
            receipts.progress_time = now
            if slot == own_slot:
                receipts.own_slots |= 1 << slot
            elif slot < len(self._slots) and (
                sender not in receipts.extra_slots or self._placements.get(slot) == sender
            ):
                receipts.extra_slots[sender] = slot
            if receipts.own_slots.bit_count() + len(receipts.extra_slots) >= required_count:
                self._check_vote(voter)

    def find_holders(self, votes: Admissions) -> PeerSet:
        """Return the holders that have reported their own fragment of each of `votes`."""
        slots = self._reachable_slots
        for vote in votes.items():
            slots &= self._receipts[vote].own_slots
        return PeerSet.from_indices(h for h, slot in self._slots.items() if slots >> slot & 1)

    def request_missing_fragments(self, admitted: Admissions) -> set[int]:
        """Return the holders whose receipts are overdue."""
        context, overdue_holders = self._context, set[int]()
        self._update_placements()
        for voter, (vote_id, announcer) in self.announced.items():
            if voter in admitted or self._check_vote(voter):
                continue
            if not context.detector.watch_peer(announcer):
                continue
            receipts = self._receipts[voter, vote_id]
            is_stalled = context.now > receipts.progress_time + context.timing.ping_timeout
            if is_stalled and self._retries.claim_send(voter, announcer):
                skipped_slots = self._get_durable_slots(receipts)
            elif (
                self._reachable_slots.bit_count() < self._cell.required_fragment_count
                and not is_stalled
                and self._retries.claim_send(
                    (voter, self._unreachable), announcer, context.timing.demand_lease
                )
            ):
                skipped_slots = self._get_durable_slots(receipts) | self._reachable_slots
            else:
                continue
            placements = {s: h for s, h in self._placements.items() if not skipped_slots >> s & 1}
            if is_stalled:
                receipts.stall_count += 1
                if receipts.stall_count % 2 == 0:
                    placements |= self._find_other_holders(receipts, placements)
            request = DispersalRequest(self._height, voter, vote_id, placements, self._unreachable)
            context.send_message(announcer, request)
            if is_stalled:
                overdue_holders.update(placements.values())
        return overdue_holders

    def _find_other_holders(self, receipts: _Receipts, slots: Iterable[int]) -> Placements:
        """Move `slots` to holders that the disperser is known to reach."""
        reached = receipts.own_slots & self._reachable_slots
        holders = [
            holder
            for holder, slot in reversed(self._slots.items())
            if reached >> slot & 1 and holder not in receipts.extra_slots
        ]
        return dict(zip(slots, holders, strict=False))

    def _check_vote(self, voter: int) -> bool:
        """Return whether enough distinct fragments are durable on reachable holders."""
        if voter not in self.durable and voter in self.announced:
            self._update_placements()
            vote_id = self.announced[voter][0]
            slots = self._get_durable_slots(self._receipts[voter, vote_id])
            if slots.bit_count() >= self._cell.required_fragment_count:
                self.durable[voter] = vote_id
        return voter in self.durable

    def _get_durable_slots(self, receipts: _Receipts) -> int:
        slots = receipts.own_slots & self._reachable_slots
        for holder, slot in receipts.extra_slots.items():
            if holder not in self._unreachable:
                slots |= 1 << slot
        return slots

    def _update_placements(self) -> None:
        """Give each slot of an unreachable holder to a different reachable holder."""
        unreachable = self._context.detector.suspected & self._cell.rule.members
        if unreachable == self._unreachable:
            return
        self._unreachable = unreachable
        self._placements = {s: h for h, s in self._slots.items() if h not in unreachable}
        self._reachable_slots = sum(1 << slot for slot in self._placements)
        spare_holders = set(self._placements.values())
        for slot in sorted(self._slots[holder] for holder in unreachable):
            for holder in self._cell.iterate_slot_candidates(slot):
                if holder in spare_holders:
                    spare_holders.remove(holder)
                    self._placements[slot] = holder
                    break
