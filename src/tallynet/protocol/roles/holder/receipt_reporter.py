"""Tells the cell's leader which fragments this holder has fsynced.

The leader asks once for each batch of votes, so it gets one small message from each holder for the
batch. Only the last votes of the cell are reported unasked, since the round waits for them.
"""

from collections import defaultdict
from collections.abc import Iterable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.dispersal import (
    Fragment,
    FragmentKey,
    Receipt,
    ReceiptRequest,
    Receipts,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import CellState, combine_vote_ids
from tallynet.protocol.services.tallying.vote_store import VoteStore

# One vote that TCP is retransmitting to this holder must not delay the receipts of the others.
MAX_AWAITED_VOTE_COUNT = 1


class ReceiptReporter:
    def __init__(self, environment: Environment, disk: Disk, cell: Cell, store: VoteStore) -> None:
        self._outbox = environment.outbox
        self._disk = disk
        self._store = store
        self._height = store.epoch.height
        unlisted = cell.voters - store.epoch.ledger.voters
        self._awaited = unlisted - PeerSet.from_indices(voter for voter, _ in store.fragments)
        # A count of the phones would take a pass over the fleet, so they have a running one.
        self._awaited_phones = self._awaited - store.epoch.registry.acceptors
        self._awaited_phone_count = len(self._awaited_phones)
        self._awaited -= self._awaited_phones
        self._logged = NO_PEERS  # the voters of the last call of `discard_votes`
        self._absent = store.epoch.layout.absent
        self._unreported: dict[FragmentKey, None] = {}
        self._is_compact = True  # as last requested

    @property
    def awaited_count(self) -> int:
        """The number of voters that are present, and of whose votes this holder knows nothing."""
        return len(self._awaited - self._absent) + self._awaited_phone_count

    def set_absent_peers(self, absent: PeerSet) -> None:
        self._absent = absent

    def add_fragments(self, fragments: list[Fragment]) -> None:
        self._remove_awaited(PeerSet.from_indices(fragment.voter for fragment in fragments))
        for voter, vote_id, fragment_index, _ in fragments:
            self._unreported[voter, vote_id, fragment_index] = None

    def discard_votes(self, log: CellState) -> None:
        self._remove_awaited(log.voters - self._logged)
        self._logged = log.voters
        self._unreported = {key: None for key in self._unreported if key[0] not in log.admissions}

    def handle_request(self, sender: int, request: ReceiptRequest) -> None:
        store = self._store.fragment_store
        keys = [
            (voter, vote_id, index)
            for voter in dict.fromkeys(request.voters)
            for vote_id in store.list_vote_ids(voter)
            for index in store.locations[voter, vote_id]
        ]
        self._is_compact = request.is_compact
        new_keys = self._unreported if request.includes_new else ()
        self._send_receipts(sender, dict.fromkeys([*keys, *new_keys]))

    def report_last_votes(self, leader: int) -> bool:
        """Return whether anything was reported."""
        if is_due := bool(self._unreported) and self.awaited_count <= MAX_AWAITED_VOTE_COUNT:
            self._send_receipts(leader, list(self._unreported))
        return is_due

    def _remove_awaited(self, voters: PeerSet) -> None:
        self._awaited -= voters
        if self._awaited_phone_count:
            self._awaited_phone_count -= len(voters & self._awaited_phones)
            self._awaited_phones -= voters

    def _send_receipts(self, leader: int, keys: Iterable[FragmentKey]) -> None:
        groups: dict[object, list[FragmentKey]] = defaultdict(list)
        for key in keys:
            self._unreported.pop(key, None)
            groups[key[2] if self._is_compact else key].append(key)
        receipts = [
            Receipt(
                group[0][2], [key[0] for key in group], combine_vote_ids([key[1] for key in group])
            )
            for group in groups.values()
        ]
        self._store.save_fragments()
        self._disk.call_after_sync(lambda: self._send_synced_receipts(leader, receipts))

    def _send_synced_receipts(self, leader: int, receipts: list[Receipt]) -> None:
        """A commit that ends the height may have erased the fragments instead of storing them."""
        if self._disk.read_row(Key(Table.DECISION, self._height)) is None:
            self._outbox.send_message(leader, Receipts(self._height, receipts))
