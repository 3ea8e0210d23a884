"""A holder stores one fragment of each vote of its cell, and is an acceptor of the cell's log."""

import math
from collections.abc import Callable

from tallynet.consensus.messages import NO_BALLOT, Accept, Prepare, Reply
from tallynet.protocol.environment.batch_timer import BatchTimer
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.cell_log import (
    CellAdopt,
    CellAppend,
    CellClosed,
    CellReply,
    CellRequest,
)
from tallynet.protocol.messages.dispersal import Receipts, StoreFragments
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import (
    CellEntry,
    CellState,
    VoteId,
    check_entries,
    compute_closed_set_checksum,
    compute_entry_hash,
    compute_log_hash,
)
from tallynet.protocol.records.decision import Final
from tallynet.protocol.records.serialization import encode_value
from tallynet.protocol.replication.acceptors import DurableAcceptor
from tallynet.protocol.services.tallying.vote_store import VoteStore


class Holder:
    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        cell: Cell,
        store: VoteStore,
        acceptor: DurableAcceptor,
        on_idle: Callable[[], None],
    ) -> None:
        """`on_idle` is called when the last vote is reported, and the commit is awaited."""
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._disk = disk
        self._on_idle = on_idle
        self._idle_time = math.inf
        self._height = store.epoch.height
        self._cell = cell
        self._store = store
        self._acceptor = acceptor
        self._expected_vote_count = len(cell.voters & store.epoch.layout.reachable)
        self._unreported: list[tuple[int, VoteId, int]] = []
        self._batch_timer = BatchTimer(environment)

    @property
    def lacks_closed_set(self) -> bool:
        """Whether this peer may have fragments that it cannot count."""
        is_holder = self._index in self._cell.rule.members
        return is_holder and self._store.get_closed_set(self._cell.index) is None

    def handle_fragments(self, sender: int, message: StoreFragments) -> None:
        self._store.add_fragments(message.fragments)
        self._unreported += [fragment[:3] for fragment in message.fragments]
        # The last vote is on the round's critical path, so it does not wait for a batch.
        if len(self._store.fragments) >= self._expected_vote_count:
            self._report_fragments()
            self._disk.call_after_sync(self._schedule_idle_work)
        elif self._batch_timer.should_flush(len(self._unreported)):
            self._report_fragments()

    def handle_request(self, sender: int, message: CellRequest) -> None:
        def send_reply(reply: Reply) -> None:
            self._outbox.send_message(sender, CellReply(self._height, reply))

        if isinstance(message.request, Accept):
            check_entries(message.request.entries, self._cell.voters)
        previous_ballot = self._acceptor.state.promised
        self._acceptor.handle_request(message.request, send_reply)
        if isinstance(message.request, Prepare) or self._acceptor.state.promised > previous_ballot:
            fragments = self._store.fragments  # a new leader has none of the earlier receipts
            self._unreported = [
                (*key, fragment_index) for key in fragments for fragment_index in fragments[key]
            ]
        self._report_fragments()  # shares the acceptor's fsync

    def handle_append(self, sender: int, append: CellAppend) -> None:
        """An entry that cannot be completed counts as lost, so the leader sends it in full."""
        vote_ids = dict(self._store.fragments.keys())
        admissions = {voter: vote_ids[voter] for voter in append.voters if voter in vote_ids}
        entry = encode_value(CellEntry(admissions, append.is_close))
        if compute_entry_hash(entry) == append.entry_hash:
            accept = Accept(append.ballot, append.start, (entry,))
            self.handle_request(sender, CellRequest(self._height, accept))
        else:
            self._outbox.count_mark(Mark.CELL_ENTRY_UNKNOWN)

    def handle_adoption(self, sender: int, message: CellAdopt) -> None:
        """If the log differs, the reply has length 0, and the leader sends its log in full."""
        entries = self._acceptor.state.log.entries[: message.length]
        if compute_log_hash(entries) != message.log_hash:
            self._outbox.count_mark(Mark.CELL_ENTRY_UNKNOWN)
            entries = ()
        self.handle_request(sender, CellRequest(self._height, Accept(message.ballot, 0, entries)))

    def handle_closed(self, sender: int, message: CellClosed) -> None:
        log = self._acceptor.state.log
        # A log of the committing ballot or of a later one starts with the committed entries.
        if log.ballot >= message.ballot and len(log.entries) >= message.length:
            state = CellState(log.entries[: message.length])
            if state.is_closed:
                self._store.add_closed_set(self._cell.index, state.admissions)
        else:
            self._store.fetch_closed_set(self._cell)

    def recover_closed_set(self, final: Final, store: VoteStore) -> None:
        """Take the closed set from the log, which is about to be deleted, or else fetch it.

        The attempt has ended, so `store` replaces this holder's own.
        """
        state, cell_index = CellState(self._acceptor.state.log.entries), self._cell.index
        if (
            state.is_closed
            and compute_closed_set_checksum(state.admissions)
            == final.closed_set_checksums[cell_index]
        ):
            store.add_closed_set(cell_index, state.admissions)
        else:
            store.fetch_closed_set(self._cell)

    def check_timeouts(self) -> None:
        if self._batch_timer.should_flush(len(self._unreported)):
            self._report_fragments()
        if self._clock.check_deadline(self._idle_time):
            self._idle_time = math.inf
            self._on_idle()

    def _schedule_idle_work(self) -> None:
        """Use the next check, so that the receipts are sent first."""
        self._idle_time = self._clock.now
        self._clock.schedule_check(self._idle_time)

    def _report_fragments(self) -> None:
        ballot = self._acceptor.state.promised
        receipts = Receipts(self._height, self._unreported)
        self._unreported = []
        self._batch_timer.start_batch()
        self._store.save_fragments()
        if receipts.receipts and ballot != NO_BALLOT:
            self._disk.call_after_sync(lambda: self._outbox.send_message(ballot.peer, receipts))
