"""Takes a peer from one height to the next: applies each decision, and replaces the attempt.

That step takes milliseconds, and starts background work. So if the client is waiting for the labels
of a chosen `Final`, it gets them first, and the step is *postponed* until a request or a message
needs the next height. Until then the peer is in the state of one that has not learned of the
decision. See journal/decisions/labels-first.md.
"""

from collections.abc import Callable
from typing import NamedTuple

from tallynet.protocol.attempt import Attempt
from tallynet.protocol.chain.abandoned_rows import discard_abandoned_rows
from tallynet.protocol.chain.round_expiry import RoundExpiry
from tallynet.protocol.chain.vote_erasure import VoteEraser
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.dispatcher import Handlers
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import (
    Key,
    Table,
)
from tallynet.protocol.labelless_attempt import LabellessAttempt
from tallynet.protocol.messages.history import (
    Decided,
    EncodedLabels,
)
from tallynet.protocol.messages.relay import ChunkRequest
from tallynet.protocol.records.decision import Decision, Final, Proposal
from tallynet.protocol.records.ledger import build_own_batch
from tallynet.protocol.roles.maintenance.catch_up import CatchUp
from tallynet.protocol.roles.maintenance.uplink_meter import UplinkMeter
from tallynet.protocol.services.blobs.service import BlobService
from tallynet.protocol.services.routing.chosen_chunks import ChosenChunks
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.tally.labels import Labels


def _needs_sync(decision: Decision) -> bool:
    """Other decisions can be learned again, so their fsync can wait for the warm-up."""
    return bool(decision.joined_peers or decision.removals or decision.accepted_removals)


class PostponedStep(NamedTuple):
    decision: Decision
    labels: Labels
    delivery_seconds: float
    deadline: float


class AttemptSequence:
    def __init__(
        self,
        services: PeerServices,
        height_states: HeightStates,
        blobs: BlobService,
        meter: UplinkMeter,
        catch_up: CatchUp,
        dispatch_early_messages: Callable[[], None],
        retained_label_count: int | None,
    ) -> None:
        """With a `retained_label_count` of None, the labels of all rounds are kept."""
        self._services = services
        self._identity = services.environment.identity
        self._clock = services.environment.clock
        self._outbox = services.environment.outbox
        self._detector = services.detector
        self._disk = services.disk
        self._history = services.history
        self._freshness = services.freshness
        self._finality = services.finality
        self._labels = services.labels
        self._folds = services.folds
        self._leases = services.leases
        self._heartbeats = services.heartbeats
        self._repair = services.repair
        self._inventory = services.inventory
        self._height_states = height_states
        self._blobs = blobs
        self._meter = meter
        self._catch_up = catch_up
        self._dispatch_early_messages = dispatch_early_messages
        self._retained_label_count = retained_label_count
        # Of this height, while the proposal is missing.
        self._chosen_hash = self._disk.read_row(Key(Table.CHOSEN, self._history.height))
        self._labelless: LabellessAttempt | None = None  # only while `attempt` is None
        self.vote_eraser = VoteEraser(
            self._clock, self._disk, self._history, self._repair.sum_checks.may_erase_inputs
        )
        self.expiry = RoundExpiry(self._clock, self._disk, self._history, self.vote_eraser)
        self.attempt: Attempt | None = None
        self.postponed: PostponedStep | None = None
        self._chosen_chunks: ChosenChunks | None = None  # of the previous height
        self._awaited_round = 0  # whose labels the client has requested last

    @property
    def has_chosen_hash(self) -> bool:
        return bool(self._chosen_hash)

    @property
    def deciding_attempt(self) -> Attempt | None:
        """The attempt that has this peer's part in the fleet's ballots."""
        return self.attempt or self._labelless

    def handle_decided(self, sender: int, message: Decided) -> None:
        is_next = message.height == self._history.height + 1
        if is_next and self.deciding_attempt is not None and self.postponed is None:
            self._chosen_hash = message.decision_hash
            self.deciding_attempt.decision_path.handle_decided(message)

    def handle_chunk_request(self, sender: int, request: ChunkRequest) -> None:
        if request.height == self._history.height and self.deciding_attempt is not None:
            self.deciding_attempt.relay.handle_chunk_request(sender, request)
        elif self._chosen_chunks is not None and request.height <= self._history.height:
            self._chosen_chunks.handle_request(sender, request)

    def read_chosen_labels(self, round_number: int) -> Labels | None:
        """Note that the client waits for these labels. Return them during a postponed step."""
        if round_number != self._history.epoch.round_number:
            return None
        self._awaited_round = round_number
        return None if self.postponed is None else self.postponed.labels

    def get_proposal_hash(self) -> bytes:
        return b"" if self.attempt is None else self.attempt.fleet_acceptor.get_proposal_hash()

    def announce_chosen_proposal(self) -> None:
        """A later event applies it. That takes milliseconds, which would add up along the tree."""
        if not (self.attempt and self._chosen_hash and (found := self._find_chosen_proposal())):
            return
        self.attempt.decision_path.announce_decision(self._chosen_hash)
        (decision, _), labels = found
        if labels is None or not self._can_postpone(decision):
            self._clock.schedule_check(self._clock.now)
            return
        deadline = self._clock.now + self._identity.timing.warm_up_delay_seconds
        delivery_seconds = self.attempt.relay.delivery_seconds
        self.postponed = PostponedStep(decision, labels, delivery_seconds, deadline)
        self._chosen_hash = None
        self._clock.schedule_check(deadline)
        self._outbox.count_mark(Mark.STEP_POSTPONED)
        self._outbox.notify_progress()

    def send_decided(self, peer: int) -> None:
        """Tell `peer` of the postponed decision."""
        assert self.attempt is not None
        self.attempt.decision_path.send_decided(peer)

    def complete_step(self) -> None:
        if self.postponed is not None:
            self.apply_decisions([self.postponed.decision])

    def ensure_attempt(self) -> None:
        self.attempt = self.attempt or self._start_attempt()

    def apply_chosen_proposal(self) -> None:
        if (found := self._find_chosen_proposal()) is not None:
            self.apply_decisions([found[0].decision])

    def apply_decisions(self, decisions: list[Decision]) -> None:
        history, ended, self._chosen_hash = self._history, self.attempt, None
        delivery_seconds = 0 if ended is None else ended.relay.delivery_seconds
        if self.postponed is not None:
            delivery_seconds, self.postponed = self.postponed.delivery_seconds, None
        if self.deciding_attempt is not None:
            self.deciding_attempt.decision_path.announce_decision(decisions[0].compute_hash())
        self._chosen_chunks = None if ended is None else ended.relay.export_chunks()
        if ended is not None and isinstance(decisions[0].outcome, Final):
            ended.relay.record_label_transfer()
        self._store_proposed_labels(decisions[0])
        self._labelless = None
        self._height_states.end_height(decisions[0])
        history.append_decisions(decisions)
        discard_abandoned_rows(self._disk, history, decisions, self._identity)
        self.vote_eraser.handle_decisions(decisions)
        if ended is not None:
            self._inventory.handle_ended_height(ended.epoch.height, ended.store.fragment_store)
        self._freshness.handle_decisions(decisions)
        self._record_missed_votes(ended, decisions)
        self._finality.handle_new_height()
        if self._retained_label_count is not None:
            self._labels.truncate_labels(self._retained_label_count)
        self.expiry.handle_decisions()
        if any(map(_needs_sync, decisions)):
            self._disk.request_sync()
        self._detector.handle_new_height(
            history.epoch.layout.reachable, history.epoch.layout.absent
        )
        self._blobs.gate.handle_decision()
        self._folds.handle_new_height()
        self._heartbeats.handle_new_height()
        self._leases.handle_new_height()
        self._services.bases.handle_new_height()
        self._repair.handle_decisions()
        self.attempt = attempt = self._start_attempt(delivery_seconds)
        if (
            ended
            and attempt
            and attempt.epoch.attempt_height <= ended.epoch.height == history.height - 1
        ):
            attempt.uploader.continue_upload(ended.uploader)
        batch = None if ended is None else build_own_batch(ended.epoch.ledger, decisions[0])
        if ended is not None and batch is not None and ended.holder.lacks_closed_set:
            ended.holder.recover_closed_set(batch, self._height_states.get_store(batch.height))
        self._catch_up.reset_progress()
        self._outbox.notify_progress()
        self._clock.schedule_check(self._clock.now)
        self._dispatch_early_messages()

    def _record_missed_votes(self, ended: Attempt | None, decisions: list[Decision]) -> None:
        """Other servers count on each holder that the decision of a batch lists as reachable."""
        index, missed = self._identity.index, decisions
        if ended is not None:
            batch, cell = build_own_batch(ended.epoch.ledger, decisions[0]), ended.cell
            is_held = batch and cell.index in batch.nonempty_cells and index in cell.rule.members
            missed = decisions if is_held and not ended.holder.has_all_votes else decisions[1:]
        if heights := [item.height for item in missed if index in item.reachable]:
            self._freshness.record_degraded_height(heights[-1])

    def _can_postpone(self, decision: Decision) -> bool:
        """The round must be final by this decision alone, and nothing may wait for its fsync."""
        return (
            decision.round_number == self._awaited_round
            and self._finality.state.is_final
            and not (decision.needs_confirmations or decision.key_orders or _needs_sync(decision))
        )

    def _start_attempt(self, delivery_seconds: float = 0) -> Attempt | None:
        """Return None for a peer that is not registered, or whose disk has lost the last labels."""
        epoch = self._history.epoch
        has_labels = self._labels.fetch_codec(epoch) is not None
        self._detector.set_label_state(has_labels)
        cell = epoch.layout.get_cell(self._identity.index)
        if not has_labels:
            self._clock.schedule_tick()
            has_failed = self._labels.get_silent_sources(epoch.reference_round) is not None
            if has_failed and cell is not None and self._labelless is None:
                states = self._height_states.create_empty_states()
                self._labelless = LabellessAttempt(self._services, cell, states, 0)
            return None
        if cell is None:
            self._disk.request_sync()
            return None
        self._meter.handle_new_height(delivery_seconds)
        attempt = Attempt(self._services, cell, self._height_states, delivery_seconds)
        if self._labelless is not None:
            self._labelless.transfer_ballot_state(attempt)
            self._labelless = None
        return attempt

    def get_attempt_handlers(self) -> Handlers | None:
        if self._labelless is not None:
            return self._labelless.select_handlers()
        return None if self.attempt is None else self.attempt.handlers

    def _find_chosen_proposal(self) -> tuple[Proposal, Labels | None] | None:
        """A `Decided` from the standby parent can overtake the proposal."""
        if self.deciding_attempt is None or self._chosen_hash is None:
            return None
        return self.deciding_attempt.fleet_acceptor.find_proposal(self._chosen_hash)

    def _store_proposed_labels(self, decision: Decision) -> None:
        """This peer's acceptor row may have the last copy, and the decision deletes that row."""
        attempt, number = self.deciding_attempt, decision.round_number
        if attempt is None or not isinstance(decision.outcome, Final):
            return
        if (found := attempt.fleet_acceptor.find_proposal(decision.compute_hash())) is not None:
            proposal, labels = found
            if labels is not None or not self._labels.has_labels(number):
                encoded = EncodedLabels(not attempt.epoch.reset_height, proposal.labels)
                self._labels.store_labels(number, encoded, labels)
