"""One peer's whole protocol: events in, effects out.

The driver reports events through the `handle_` methods, then calls `collect_effects`. Client
requests are idempotent polls: the driver repeats one when `Effects.has_progress` is set, and well
within `Timing.demand_lease_seconds`, which renews the demand for what the peer is fetching for it.
"""

import contextlib
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any

from tallynet.protocol import messages
from tallynet.protocol.admission.cell_log import combine_coverage, get_vote_id
from tallynet.protocol.attempt import Attempt
from tallynet.protocol.chain.decision import Decision, Final
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.chain.records import build_current_record, build_final_record
from tallynet.protocol.closing.router import forward_answer
from tallynet.protocol.context import Context
from tallynet.protocol.disk import Disk
from tallynet.protocol.genesis import Genesis, Member, Removal
from tallynet.protocol.interface import (
    Effects,
    Key,
    Progress,
    RoundRecord,
    Status,
    StorageReader,
    Table,
    VoteResult,
    VoteState,
)
from tallynet.protocol.marks import Mark
from tallynet.protocol.membership.agent import MembershipAgent
from tallynet.protocol.membership.registry import Registry
from tallynet.protocol.recovery.catch_up import CatchUp
from tallynet.protocol.recovery.freshness import Freshness
from tallynet.protocol.recovery.repair import Repair
from tallynet.protocol.serialization import RemoteProtocolError
from tallynet.protocol.submission.upload_bases import UploadBases
from tallynet.protocol.submission.voter import Vote
from tallynet.protocol.tallying.talliers import Talliers
from tallynet.protocol.timing import Timing
from tallynet.protocol.topology.uplink_meter import UplinkMeter
from tallynet.tally.histogram import Tally
from tallynet.tally.vector import Vector

DEFAULT_TIMING = Timing()
# Messages of the next height can overtake the decision that opens it. This many are kept.
MAX_EARLY_MESSAGE_COUNT = 512


class Peer:
    def __init__(
        self,
        genesis: Genesis,
        member: Member,
        reader: StorageReader,
        seed: int,
        now: float,
        timing: Timing = DEFAULT_TIMING,
    ) -> None:
        """`seed` must differ for each process start. `now` is in seconds, on a monotonic clock."""
        self._context = context = Context(genesis, member, Disk(reader), seed, now, timing)
        self.marks = context.marks
        self._history = history = History(genesis, context.disk)
        self._freshness = Freshness(context)
        self._labels = LabelStore(context, history)
        self._talliers = Talliers(context, history, self._labels)
        self._bases = UploadBases(genesis.settings)
        self._catch_up = CatchUp(context, history, self._labels, self._apply_decisions)
        self._membership = MembershipAgent(context, history)
        self._repair = Repair(context, history, self._labels, self._talliers)
        self._meter = UplinkMeter(context, history)
        self._early: deque[tuple[int, messages.Message]] = deque(maxlen=MAX_EARLY_MESSAGE_COUNT)
        self._handlers: dict[type, Callable[[int, Any], None]] = {
            messages.Ping: context.detector.handle_ping,
            messages.Decided: self._handle_decided,
            messages.HistoryRequest: self._catch_up.handle_request,
            messages.HistoryPage: context.verifier.guard_handler(self._catch_up.handle_page),
            messages.LabelsRequest: self._labels.handle_request,
            messages.LabelsReply: self._labels.handle_reply,
            messages.FreshnessReply: self._handle_freshness_reply,
            messages.ForwardedAnswer: lambda _, item: forward_answer(
                context, item.route, item.answer
            ),
            messages.MeasurementRequest: self._meter.handle_request,
            messages.MeasurementReply: self._meter.handle_reply,
            messages.JoinRequest: self._handle_join_request,
        }
        self._attempt = self._start_attempt()

    # Events

    def handle_message(self, sender: int, message: messages.Message, now: float) -> None:
        context = self._context
        context.now = now
        if context.is_write_stalled:
            return
        if type(message) is not messages.Ping:
            context.detector.record_message(sender)
        self._dispatch_message(sender, message)
        if message.height > context.height:
            # The next decision is normally on its way down the relay tree.
            is_expected = self.is_ready and message.height == context.height + 1
            is_expected = is_expected and type(message) is not messages.Decided
            delay = context.timing.pull_delay_seconds if is_expected else 0
            self._catch_up.handle_higher_height(sender, message.height, delay)

    def handle_connection_failure(self, peer: int, now: float) -> None:
        self._context.now = now
        self._context.detector.handle_connection_failure(peer)

    def handle_write_done(self, now: float) -> None:
        self._context.now = now
        self._context.handle_write_done()

    def handle_timeout(self, now: float) -> None:
        self._context.now = now
        self._context.begin_check()
        if self._context.is_write_stalled:
            self._context.count_mark(Mark.WRITE_STALLED)
            self._context.schedule_tick()
            return
        self._context.detector.check_timeouts()
        self._context.verifier.check_timeouts()
        is_voting = self._attempt is not None and self._attempt.voter.is_waiting
        self._catch_up.check_timeouts(is_waiting=is_voting or not self.is_ready)
        self._labels.check_timeouts()
        self._talliers.check_timeouts()
        self._membership.check_timeouts()
        if self._attempt is not None:
            self._attempt.check_timeouts()
        if self._attempt is not None and self._attempt.is_ready:
            self._repair.check_timeouts()
            self._meter.check_timeouts(self._attempt.is_link_busy)

    def collect_effects(self) -> Effects:
        context = self._context
        while context.local_messages:
            self._dispatch_stored_message(context.index, context.local_messages.popleft())
        return context.take_effects()

    # Client requests

    @property
    def is_ready(self) -> bool:
        return self._attempt is not None and self._attempt.is_ready

    @property
    def last_final_round(self) -> int:
        return self._history.last_final_round

    @property
    def registry(self) -> Registry:
        return self._history.epoch.registry

    def get_status(self) -> Status:
        epoch, cell = self._history.epoch, self._attempt.cell if self._attempt else None
        return Status(
            peer=self._context.index,
            state="ready" if self.is_ready else "catching_up",
            last_final_round=self.last_final_round,
            first_missing_round=self._labels.find_missing_round(),
            attempt=epoch.attempt,
            height=epoch.height,
            registered_count=len(epoch.registry.members),
            proposer=self._find_unsuspected(epoch.layout.iterate_proposers(epoch.height)),
            cell=cell.index if cell else None,
            cell_leader=self._find_unsuspected(cell.iterate_leaders(epoch.height) if cell else ()),
            progress=self._describe_progress(),
        )

    def submit_vote(self, round_number: int, vote: Vote, now: float) -> VoteResult:
        self._context.now = now
        if self._attempt is None or not self._attempt.is_ready:
            return VoteResult(VoteState.CATCHING_UP)
        if round_number == self._history.epoch.round_number:
            return self._attempt.voter.submit_vote(vote)
        if 1 <= round_number <= self.last_final_round:
            return self._check_final_vote(round_number, vote)
        return VoteResult(VoteState.ROUND_NOT_OPEN)

    def get_record(self, round_number: int) -> RoundRecord | None:
        attempt = self._attempt
        if 1 <= round_number <= self.last_final_round:
            return build_final_record(self._history, self._context.settings, round_number)
        if attempt is None or not 1 <= round_number == attempt.epoch.round_number:
            return None
        is_sealed = attempt.progress_report is not None and attempt.progress_report.is_sealed
        return build_current_record(self._history, is_sealed, self._describe_progress())

    def read_labels(self, round_number: int, now: float) -> Vector | None:
        """Return the labels of a final round, or None while they are being fetched."""
        assert 1 <= round_number <= self.last_final_round
        self._context.now = now
        return self._labels.fetch_labels(round_number)

    def is_retained(self, round_number: int) -> bool:
        return round_number >= self._history.first_retained_round

    def read_tally(self, round_number: int, start: int, stop: int, now: float) -> Tally | None:
        """Return rows of a final, retained round, or None while they are being computed."""
        self._context.now = now
        decision, final = self._history.get_final(round_number)
        tallier = self._talliers.get_tallier(decision.height)
        output = None if tallier is None else tallier.runner.read_rows(start, stop)
        coverage = combine_coverage(final.coverages)
        return output.tally if output and output.coverage == coverage else None

    def read_decision(self, height: int) -> bytes | None:
        return self._context.disk.read_row(Key(Table.DECISION, height))

    def read_removal(self, peer: int) -> Removal:
        return self._history.read_removal(peer)

    def submit_changes(self, joins: list[Member], removals: list[Removal], now: float) -> None:
        """The caller has verified the operator's signatures."""
        self._context.now = now
        self._membership.submit_changes(joins, removals)

    def _check_final_vote(self, round_number: int, vote: Vote) -> VoteResult:
        """Compare `vote` with the closed set: the disk may have lost the vector that counted."""
        index = self._context.index
        decision, final = self._history.get_final(round_number)
        if index not in final.participants:
            return VoteResult(VoteState.ROUND_CLOSED)
        counted_id = self._context.disk.read_row(Key(Table.ADMISSION, decision.height))
        if counted_id is None and not self.is_retained(round_number):
            return VoteResult(VoteState.ROUND_CLOSED)  # no peer knows the vector any more
        if counted_id is None:
            store = self._talliers.get_store(decision.height)
            if (closed_set := store.fetch_closed_set(store.get_voter_cell(index))) is None:
                return VoteResult(VoteState.PENDING)
            counted_id = closed_set.get(index)
        if counted_id == get_vote_id(vote.digest):
            return VoteResult(VoteState.ACKNOWLEDGED, decision.attempt)
        return VoteResult(VoteState.ALREADY_VOTED)

    def _find_unsuspected(self, candidates: Iterable[int]) -> int | None:
        return next((p for p in candidates if p not in self._context.detector.suspected), None)

    def _describe_progress(self) -> Progress:
        attempt = self._attempt
        if self._context.is_write_stalled:
            reason = "this peer is waiting for its disk, and does not answer other peers"
        elif attempt is None:
            reason = "this peer is not registered"
        elif not attempt.is_ready:
            reason = "this peer is waiting for a quorum to confirm the newest decision"
        elif attempt.progress_report is None:
            reason = "the proposer has reported no votes yet"
        else:
            return attempt.progress_report.progress
        return Progress(0, self.registry.compute_quorum(self._context.settings), None, reason)

    # Messages

    def _dispatch_message(self, sender: int, message: messages.Message) -> None:
        context, attempt = self._context, self._attempt
        if (handler := self._handlers.get(type(message))) is not None:
            handler(sender, message)
        elif type(message) is messages.Pong:
            pass
        elif message.height > context.height:
            if message.height == context.height + 1:
                self._early.append((sender, message))
        elif isinstance(message, messages.TallyMessage):
            if sender in self.registry.members:
                self._talliers.handle_message(sender, message)
        elif message.height < context.height:
            # Other senders notice that they are behind by pinging.
            if type(message) is messages.FreshnessRequest:
                context.send_message(sender, messages.Pong(context.height))
        elif attempt is not None and sender in attempt.epoch.registry.members:
            attempt.handlers[type(message)](sender, message)

    def _dispatch_stored_message(self, sender: int, message: messages.Message) -> None:
        """Handle a message whose connection is no longer at hand to be closed for an error."""
        with contextlib.suppress(RemoteProtocolError):
            self._dispatch_message(sender, message)

    def _handle_freshness_reply(self, sender: int, reply: messages.FreshnessReply) -> None:
        self._freshness.handle_freshness_reply(sender, reply)
        if self._attempt is not None:
            self._attempt.cell_leader.handle_freshness_reply(sender, reply)

    def _handle_join_request(self, sender: int, request: messages.JoinRequest) -> None:
        self._membership.handle_join_request(sender, request)
        self._context.send_message(sender, messages.Pong(self._context.height))

    def _handle_decided(self, sender: int, message: messages.Decided) -> None:
        if self._attempt is None or message.height != self._context.height + 1:
            return
        if (found := self._attempt.fleet_acceptor.find_proposal(message.decision_hash)) is not None:
            proposal, labels = found
            if labels is not None:
                encoded = messages.EncodedLabels(is_delta=True, payload=proposal.labels)
                self._labels.store_labels(proposal.decision.round_number, encoded, labels)
            self._apply_decisions([proposal.decision])

    # Heights

    def _apply_decisions(self, decisions: list[Decision]) -> None:
        context, history, ended = self._context, self._history, self._attempt
        if ended is not None:
            decided = messages.Decided(context.height + 1, decisions[0].compute_hash())
            for peer in ended.relay.list_downstream_peers():
                context.send_message(peer, decided)
        self._talliers.unload_height(context.height)
        history.append_decisions(decisions)
        self._truncate_tables()  # all of it is chosen, so the fsync can wait for the warm-up
        context.detector.clear_suspicions(history.epoch.layout.reachable)
        self._attempt = self._start_attempt()
        outcome = decisions[0].outcome
        if ended is not None and isinstance(outcome, Final) and ended.holder.lacks_closed_set:
            ended.holder.recover_closed_set(outcome, self._talliers.get_store(ended.epoch.height))
        self._catch_up.reset_progress()
        context.has_progress = True
        context.schedule_check(context.now)
        early_messages = list(self._early)
        self._early.clear()
        for sender, message in early_messages:
            self._dispatch_stored_message(sender, message)

    def _start_attempt(self) -> Attempt | None:
        """Return None for a peer that has not joined yet, or has been removed."""
        context = self._context
        context.height = self._history.height
        if (cell := self._history.epoch.layout.get_cell(context.index)) is None:
            context.disk.request_sync()
            return None
        context.member = self.registry.members[context.index]
        self._meter.handle_new_height()
        return Attempt(context, cell, self._freshness, self._labels, self._talliers, self._bases)

    def _truncate_tables(self) -> None:
        disk, history = self._context.disk, self._history
        disk.truncate_table(Table.VOTE, history.first_retained_round)
        first_retained_height = history.list_heights(history.first_retained_round).start
        disk.truncate_table(Table.FRAGMENT, first_retained_height)
        disk.truncate_table(Table.CLOSED_SET, first_retained_height)
        # The logs of aborted attempts are kept to tell which of two vectors to carry over.
        disk.truncate_table(Table.ACCEPTOR, history.list_heights(history.epoch.round_number).start)
