"""A holder stores one fragment of each vote of its cell, and is an acceptor of the cell's log."""

import math
from collections.abc import Callable

from tallynet.consensus.messages import NO_BALLOT, Accept, Reply, Request, compute_digest
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.cell_log import (
    AcceptorRequest,
    AppendReference,
    CellClosed,
    CellReply,
    CellRequest,
    LogReference,
)
from tallynet.protocol.messages.dispersal import ReceiptRequest, StoreFragments
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.redundancy import compute_storage_requirement, is_cell_too_small
from tallynet.protocol.records.batch import Batch
from tallynet.protocol.records.cell_log import (
    CellEntry,
    CellState,
    CellStateCache,
    check_entries,
    compute_closed_set_checksum,
    compute_entry_hash,
)
from tallynet.protocol.records.serialization import encode_value
from tallynet.protocol.replication.acceptors import DurableAcceptor
from tallynet.protocol.roles.holder.receipt_reporter import ReceiptReporter
from tallynet.protocol.roles.holder.slice_standby import SliceStandby
from tallynet.protocol.services.tallying.height_states import HeightState
from tallynet.protocol.services.tallying.vote_store import VoteStore

# The voting is ending when at most this share of the votes is still to come.
FINAL_VOTES_PERCENT = 15


class Holder:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        cell: Cell,
        store: VoteStore,
        state: HeightState,
        acceptor: DurableAcceptor,
        report_degraded_height: Callable[[int], None],
        has_proposal: Callable[[], bool],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._disk = disk
        self._height = store.epoch.height
        self._layout = store.epoch.layout
        self._cell = cell
        self._unlisted = cell.voters - store.epoch.ledger.voters
        self._store = store
        self._runner = state.runner
        self._reconstruction = state.reconstruction
        self._acceptor = acceptor
        self._report_degraded_height = report_degraded_height
        self._states = CellStateCache()
        self._reporter = ReceiptReporter(environment, disk, cell, store)
        self._standby = SliceStandby(environment, detector, cell, store, state, has_proposal)
        self.closing_time = -math.inf  # of the last sign that the cell is closing
        # For the fragments that the log shows as missing here. An earlier process may have had one.
        self._fragment_deadline = self._clock.now if acceptor.state.log.entries else math.inf
        self._stored_voters = NO_PEERS  # whose fragments `awaits_fragments` has found
        self._counting_time = math.inf  # when to count the slices that are here

    @property
    def lacks_closed_set(self) -> bool:
        """Whether this peer may have fragments that it cannot count."""
        is_holder = self._index in self._cell.rule.members
        return is_holder and self._store.get_closed_set(self._cell.index) is None

    @property
    def has_closed_set(self) -> bool:
        return self._store.get_closed_set(self._cell.index) is not None

    @property
    def is_voting_ending(self) -> bool:
        return 100 * self._reporter.awaited_count <= FINAL_VOTES_PERCENT * len(self._cell.voters)

    @property
    def needs_replicas(self) -> bool:
        """Whether the standbys of the cell's slices need a copy of a vote that is dispersed now."""
        return self.is_voting_ending or not self._standby.is_streaming

    @property
    def has_all_votes(self) -> bool:
        """Whether the log is closed, and no vote's redundancy needs a fragment that is not here."""
        state = self._states.compute_state(self._acceptor.state.log.entries)
        return state.is_closed and not self._lacks_fragments()

    def awaits_fragments(self) -> bool:
        """Return whether a logged vote lacks its fragment here, before `_fragment_deadline`."""
        if self._fragment_deadline == math.inf:
            return False
        state = self._states.compute_state(self._acceptor.state.log.entries)
        if not self._may_lack_fragments(state):
            return False
        index = self._cell.holders.index(self._index)
        self._stored_voters |= PeerSet.from_indices(
            voter
            for voter in state.voters - self._stored_voters
            if self._store.has_fragment(voter, state.admissions[voter], index)
        )
        return not state.voters <= self._stored_voters

    def has_small_cell_votes(self) -> bool:
        """Return whether the log has a vote, and a random loss can take all of its holders."""
        entries = self._acceptor.state.log.entries
        if not entries or not is_cell_too_small(self._layout, len(self._cell.holders)):
            return False
        return bool(self._states.compute_state(entries).admissions)

    def is_admitted(self, voter: int) -> bool:
        """Return whether this holder's log, which may not be committed, has a vote of `voter`."""
        return voter in self._states.compute_state(self._acceptor.state.log.entries).admissions

    def set_absent_peers(self, absent: PeerSet) -> None:
        self._reporter.set_absent_peers(absent)
        self._standby.set_absent_peers(absent)
        self._report_last_votes()

    def handle_fragments(self, sender: int, message: StoreFragments) -> None:
        self._store.add_fragments(message.fragments)
        self._reconstruction.record_disperser(sender, message.fragments)
        self._reporter.add_fragments(message.fragments)
        self._report_last_votes()

    def handle_receipt_request(self, sender: int, request: ReceiptRequest) -> None:
        self._reporter.handle_request(sender, request)

    def handle_request(self, sender: int, message: CellRequest) -> None:
        def send_reply(reply: Reply) -> None:
            self._outbox.send_message(sender, CellReply(self._height, reply))

        if (request := self._resolve_request(message.request)) is None:
            return
        if isinstance(request, Accept):
            check_entries(request.entries, self._unlisted)
        previous_log = self._acceptor.state.log
        self._store.save_fragments()  # they share the acceptor's fsync
        self._acceptor.handle_request(request, send_reply)
        if (log := self._acceptor.state.log) is not previous_log:
            state = self._states.compute_state(log.entries)
            self._reporter.discard_votes(state)
            self._standby.set_log(state, len(log.entries))
            if self._has_partial_vote(state):
                self._report_degraded_height(self._height)
            elif self._may_lack_fragments(state) and self._fragment_deadline == math.inf:
                self._fragment_deadline = self._clock.now + self._timing.ping_timeout_seconds
                self._clock.schedule_check(self._fragment_deadline)
        self._report_last_votes()

    def handle_closed(self, sender: int, message: CellClosed) -> None:
        self.closing_time = self._clock.now
        self._clock.schedule_check(self.closing_time)
        entries = self._acceptor.state.log.entries[: message.length]
        if compute_digest(entries) == message.digest:
            state = self._states.compute_state(entries)
            if state.is_closed:
                self._store.add_closed_set(self._cell.index, state.admissions)
        else:
            self._store.fetch_closed_set(self._cell)

    def recover_closed_set(self, batch: Batch, store: VoteStore) -> None:
        """Take the closed set from the log, which a `Final` deletes, or else fetch it.

        The height has ended, so `store` replaces this holder's own.
        """
        state = self._states.compute_state(self._acceptor.state.log.entries)
        cell_index = self._cell.index
        if cell_index not in batch.closed_set_checksums:  # an abort has released it
            return
        if (
            state.is_closed
            and compute_closed_set_checksum(state.admissions)
            == batch.closed_set_checksums[cell_index]
        ):
            store.add_closed_set(cell_index, state.admissions)
        else:
            store.fetch_closed_set(self._cell)

    def check_timeouts(self) -> None:
        self._standby.check_timeouts(self.is_voting_ending)
        if self._clock.check_deadline(self._fragment_deadline):
            self._fragment_deadline = math.inf
            state = self._states.compute_state(self._acceptor.state.log.entries)
            if self._lacks_fragments() or self._has_partial_vote(state):
                self._report_degraded_height(self._height)
        if self._clock.check_deadline(self._counting_time):
            self._counting_time = math.inf
            self._runner.prepare_counting()

    def _has_partial_vote(self, state: CellState) -> bool:
        """A leader of release 0.3.0 marks no entry if the cell has too little parity."""
        if state.has_partial_entry or not state.admissions:
            return state.has_partial_entry
        requirement = compute_storage_requirement(self._layout, self._cell)
        return requirement.minimum_count > len(self._cell.holders)

    def _may_lack_fragments(self, state: CellState) -> bool:
        """A leader of release 0.3.0 names no holder if the vote is on `required_fragment_count`."""
        if not state.admissions or self._index in state.lacking_holders:
            return self._index in state.lacking_holders
        requirement = compute_storage_requirement(self._layout, self._cell)
        return requirement.minimum_count > self._cell.required_fragment_count

    def _lacks_fragments(self) -> bool:
        state = self._states.compute_state(self._acceptor.state.log.entries)
        if not self._may_lack_fragments(state):
            return False
        index, stored = self._cell.holders.index(self._index), self._store.fragments
        return not all(index in stored.get(vote, ()) for vote in state.admissions.items())

    def _resolve_request(self, request: AcceptorRequest) -> Request | None:
        """Replace a reference by its entries. The leader sends them in full if that fails."""
        match request:
            case AppendReference(ballot, start, voters, is_close, entry_hash):
                stored, unreported = self._store.fragment_store.list_vote_ids, request.unreported
                admissions = {
                    voter: unreported.get(voter) or stored(voter)[-1]
                    for voter in voters
                    if voter in unreported or stored(voter)
                }
                entry = encode_value(
                    CellEntry(admissions, is_close, request.lacking_holders, request.is_partial)
                )
                if compute_entry_hash(entry) == entry_hash:
                    return Accept(ballot, start, (entry,))
                self._outbox.count_mark(Mark.CELL_ENTRY_UNKNOWN)
                return None  # the request counts as lost
            case LogReference(ballot, length, digest):
                entries = self._acceptor.state.log.entries[:length]
                if compute_digest(entries) == digest:
                    return Accept(ballot, 0, entries)
                self._outbox.count_mark(Mark.CELL_ENTRY_UNKNOWN)
                return Accept(ballot, 0, ())  # a promise, whose reply has length 0
            case _:
                return request

    def _report_last_votes(self) -> None:
        ballot = self._acceptor.state.promised
        if ballot != NO_BALLOT and self._reporter.report_last_votes(ballot.peer):
            self._disk.call_after_sync(self._schedule_counting)

    def _schedule_counting(self) -> None:
        """Count while the cell's log commits, in the next check, after the receipts are sent."""
        self._counting_time = self.closing_time = self._clock.now
        self._clock.schedule_check(self._counting_time)
