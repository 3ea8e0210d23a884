"""Runs the leader's side of the cell's log: ballots, retransmission and commits."""

import math
from collections.abc import Callable, Mapping
from random import Random

from tallynet.consensus.leader import Leader
from tallynet.consensus.messages import Request
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.cell_log import (
    AcceptorRequest,
    AppendReference,
    CellClosed,
    CellReply,
    CellRequest,
    LogReference,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import (
    Admissions,
    CellEntry,
    CellState,
    check_entries,
    compute_entry_hash,
)
from tallynet.protocol.records.serialization import encode_value
from tallynet.protocol.replication.acceptors import DurableAcceptor
from tallynet.protocol.replication.ballots import Ballots
from tallynet.protocol.replication.election import Election
from tallynet.protocol.roles.leader.paced_sender import PacedSender, Topic


class CellReplicator:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        sender: PacedSender,
        random: Random,
        height: int,
        cell: Cell,
        acceptor: DurableAcceptor,
        election: Election,
        on_commit: Callable[[Admissions], None],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._sender = sender
        self.committed = CellState()
        self.proposed: CellState | None = None  # the state after all entries; None before phase 1
        self._height = height
        self._cell = cell
        self._acceptor = acceptor
        self._election = election
        self._on_commit = on_commit
        self._leader: Leader | None = None
        # A leader that was late for a moment is preempted by its standby, which gives way again
        # within a few round trips. See journal/decisions/scale-real.md.
        self._ballots = Ballots(environment, random, lambda: detector.hedge_timeout_seconds)
        self._applied_length = 0
        self._adopted_length = 0
        self.has_adopted_log = False
        self._lengths: dict[int, int] = {}  # by holder that has replied: its log in this ballot
        self._lacking_lengths: dict[int, int] = {}  # by holder: the log that last names it lacking
        self._sent: dict[int, tuple[int, int]] = {}  # by holder: its session, and the log length
        self._request = PendingRequest(detector)
        self._progress_time = -math.inf  # of the last broadcast, or reply with a longer log

    @property
    def is_blocked(self) -> bool:
        leader = self._leader
        return leader is not None and leader.is_blocked(self._detector.suspected)

    @property
    def is_preparing(self) -> bool:
        return self._leader is not None and self.proposed is None and not self.is_blocked

    @property
    def is_recovered(self) -> bool:
        """Whether `committed` has every vote that an earlier ballot has committed."""
        return self.proposed is not None and self._applied_length >= self._adopted_length

    def has_uninformed_holder(self) -> bool:
        """Return whether an unsuspected holder has not accepted an entry that names it lacking."""
        return self.proposed is not None and any(
            self._lengths.get(holder, 0) < length and holder not in self._detector.suspected
            for holder, length in self._lacking_lengths.items()
        )

    def read_accepted_admissions(self) -> Admissions:
        """Return the admissions in this peer's own log, which phase 1 will probably adopt."""
        return CellState(self._acceptor.state.log.entries).admissions

    def append_entry(self, entry: CellEntry, unreported: Mapping[int, Admissions]) -> None:
        """The voters of `entry` ascend. `unreported` has, by holder, the votes that it may lack."""
        leader = self._leader
        assert leader is not None and self.proposed is not None
        start, encoded_entry = len(leader.entries), encode_value(entry)
        self.proposed.apply_entry(encoded_entry)
        leader.append_entry(encoded_entry)
        self._lacking_lengths |= dict.fromkeys(entry.lacking_holders, start + 1)
        voters = PeerSet.from_indices(entry.admissions)
        entry_hash = compute_entry_hash(encoded_entry)
        redundancy = (entry.lacking_holders, entry.is_partial)
        fields = (leader.ballot, start, voters, entry.is_close, entry_hash, *redundancy)
        for holder in self._cell.holders:  # fastest first
            if not self._detector.watch_peer(holder):
                continue
            request: AcceptorRequest = AppendReference(*fields, unreported.get(holder, {}))
            if start and not self._has_been_sent(holder, start):  # it has missed entries
                request = leader.build_accept(self._lengths.get(holder, 0))
            self._send_request(holder, request, start + 1)
        self._progress_time = self._clock.now

    def stop_leading(self) -> None:
        self._leader, self.proposed = None, None
        self._sender.cancel_messages(Topic.LOG, self._cell.holders)

    def handle_reply(self, sender: int, message: CellReply) -> None:
        leader, reply = self._leader, message.reply
        if leader is None or reply.ballot != leader.ballot:
            return
        for log in reply.newer_logs:
            check_entries(log.entries, self._cell.voters)
        leader.handle_reply(reply)
        if leader.higher_ballot is not None:
            self._outbox.count_mark(Mark.CELL_LEADER_PREEMPTED)
            self._ballots.handle_preemption(leader.higher_ballot, self._election.needs_backoff)
            self.stop_leading()
            self._clock.schedule_check(self._ballots.start_time)
        else:
            previous_length, self._lengths[sender] = self._lengths.get(sender, -1), reply.length
            if reply.length > previous_length:
                self._progress_time = self._clock.now
                if reply.length == len(leader.entries):
                    self._sender.cancel_messages(Topic.LOG, [sender])
            elif self.has_adopted_log and not reply.length:  # the holder's own log differs
                self._repeat_request(leader, sender)
            self._check_quorums(leader)

    def check_timeouts(self) -> None:
        """Lead: start a ballot if there is none, and repeat what holders have not answered."""
        leader = self._leader
        if leader is None:
            if self._clock.check_deadline(self._ballots.start_time):
                self._start_ballot()
            return
        self._check_quorums(leader)
        self._confirm_ballot(leader)
        # While replies arrive, the other requests may still be queued on the uplink.
        is_quiet = self._clock.now >= self._progress_time + self._timing.retry_delay_seconds
        for holder in self._cell.holders:
            if is_quiet or not self._has_been_sent(holder, len(leader.entries)):
                self._repeat_request(leader, holder)

    def _confirm_ballot(self, leader: Leader) -> None:
        """An idle leader would never learn that a backup has admitted votes in a higher ballot."""
        check_time = self._progress_time + self._timing.reminder_interval_seconds
        if leader.is_prepared and self._clock.now >= check_time:
            self._progress_time = self._clock.now
            request = CellRequest(self._height, leader.build_accept(len(leader.entries)))
            for holder in self._cell.rule.members - self._detector.suspected:
                self._outbox.send_message(holder, request)

    def _has_been_sent(self, holder: int, log_length: int) -> bool:
        """Return whether that much of the log was sent on the present connection."""
        return self._sent.get(holder) == (self._detector.get_session(holder), log_length)

    def _repeat_request(self, leader: Leader, holder: int) -> None:
        length = self._lengths.get(holder)
        if length and length == len(leader.entries) and not self._has_been_sent(holder, length):
            length = self._lengths[holder] = length - 1  # it may have restarted with an old log
        if length == len(leader.entries) or not self._detector.watch_peer(holder):
            return
        if self._request.is_due(holder, (holder, bool(leader.entries))):
            request: Request = leader.prepare
            if leader.entries:
                self._outbox.count_mark(Mark.CELL_LOG_RESENT)
                request = leader.build_accept(length or 0)
            self._sent[holder] = (self._detector.get_session(holder), len(leader.entries))
            self._sender.send_message(Topic.LOG, holder, holder, CellRequest(self._height, request))

    def _send_request(self, holder: int, request: AcceptorRequest, log_length: int) -> None:
        self._sent[holder] = (self._detector.get_session(holder), log_length)
        self._outbox.send_message(holder, CellRequest(self._height, request))

    def _start_ballot(self) -> None:
        state = self._acceptor.state
        if (ballot := self._election.request_ballot(self._ballots, state.promised)) is None:
            return
        self._leader, self._lengths = Leader(ballot, self._cell.rule, state.log), {}
        self._send_to_holders(self._leader.prepare, log_length=0)

    def _send_to_holders(self, request: AcceptorRequest, log_length: int) -> None:
        self._progress_time, self._sent = self._clock.now, {}
        for holder in self._cell.holders:  # fastest first
            if self._detector.watch_peer(holder):
                self._send_request(holder, request, log_length)

    def _check_quorums(self, leader: Leader) -> None:
        leader.check_quorums(self._detector.suspected)
        if leader.is_prepared and self.proposed is None:
            self._election.handle_quorum(leader.ballot)
            self.proposed, self.has_adopted_log = CellState(leader.entries), bool(leader.entries)
            self._adopted_length = len(leader.entries)
            self._lacking_lengths = dict.fromkeys(
                self.proposed.lacking_holders, len(leader.entries)
            )
            if leader.entries:
                self._outbox.count_mark(Mark.CELL_LOG_ADOPTED)
                length = len(leader.entries)
                reference = LogReference(leader.ballot, length, leader.get_digest(length))
                self._send_to_holders(reference, length)
        if leader.commit_length <= self._applied_length:
            return
        added: Admissions = {}
        for entry in leader.entries[self._applied_length : leader.commit_length]:
            added |= self.committed.apply_entry(entry)
        self._applied_length = leader.commit_length
        self._ballots.reset_backoff()
        self._on_commit(added)  # the round waits for its report
        if self.committed.is_closed:
            closed = CellClosed(
                self._height, leader.commit_length, leader.get_digest(leader.commit_length)
            )
            for holder in self._cell.holders:
                self._outbox.send_message(holder, closed)
