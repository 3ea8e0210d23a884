"""What a peer's own client can ask of it: votes, status, records, labels and tallies.

Requests are idempotent polls. The driver collects the effects after each, and repeats one when
`Effects.has_progress` is set, and well within `Timing.demand_lease_seconds`, which renews the
demand for what the peer is fetching for it.
"""

import itertools
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from tallynet.consensus.messages import NO_BALLOT
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.attempt import Attempt
from tallynet.protocol.authorization import Authorizer
from tallynet.protocol.chain.conflicts import ChainConflicts
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.chain.order_checks import check_submitted_orders
from tallynet.protocol.chain.round_records import (
    RoundSpan,
    build_current_record,
    build_final_record,
    find_opened_time,
    list_round_spans,
)
from tallynet.protocol.diagnosis import diagnose_round
from tallynet.protocol.environment.clock import PeerClock
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Identity
from tallynet.protocol.environment.incumbents import Incumbents
from tallynet.protocol.environment.outbox import Outbox
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.interface import (
    CancelledRemovals,
    Cause,
    Key,
    RoundRecord,
    Status,
    Table,
    VoteResult,
    VoteState,
)
from tallynet.protocol.messages.monitoring import (
    AttendanceReply,
    IncompleteAttendanceReply,
    VersionsReply,
)
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.records.phone_changes import PhoneBatch
from tallynet.protocol.records.progress import Progress
from tallynet.protocol.records.settings_history import OrderRefusedError
from tallynet.protocol.replication.finality import Finality
from tallynet.protocol.roles.maintenance.heartbeats import Heartbeats
from tallynet.protocol.roles.maintenance.repair import Repair
from tallynet.protocol.roles.voter.listed_vote import ListedVote
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.protocol.services.membership.agent import MembershipAgent
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.protocol.services.task_files.service import TaskFiles
from tallynet.protocol.versions import VERSION_8
from tallynet.tally.accuracy import FleetAccuracy, decode_accuracy
from tallynet.tally.labels import Labels
from tallynet.tally.paged_tally import PagedTally


@dataclass(frozen=True)
class ClientRequests:
    """It has no state of its own. `Peer` creates it, and owns its components."""

    _identity: Identity
    _clock: PeerClock
    _disk: Disk
    _outbox: Outbox
    _incumbents: Incumbents
    _history: History
    _detector: FailureDetector
    _conflicts: ChainConflicts
    _labels: LabelStore
    _height_states: HeightStates
    _authorizer: Authorizer
    _membership: MembershipAgent
    _repair: Repair
    _heartbeats: Heartbeats
    _task_files: TaskFiles
    _finality: Finality
    _listed_vote: ListedVote
    _get_attempt: Callable[[], Attempt | None]
    _is_ready: Callable[[], bool]
    _is_write_stalled: Callable[[], bool]

    @property
    def opened_time(self) -> float | None:
        """The Unix time at which the open round began."""
        current = self._finality.unconfirmed_decision or self._history.epoch
        return find_opened_time(self._history, self._disk, current.round_number)

    @property
    def last_decision_time(self) -> float | None:
        """The Unix time at which the newest decision was proposed."""
        if (height := self._history.height - 1) < BOOTSTRAP_HEIGHT:
            return None
        return self._history.get_decision(height).proposed_unix_ms / 1000 or None

    @property
    def abort_count(self) -> int:
        return self._history.abort_count

    def list_round_spans(self, round_count: int) -> list[RoundSpan]:
        """Return those of the last `round_count` final rounds."""
        numbers = range(1, self._finality.last_final_round + 1)[-round_count:]
        return list_round_spans(self._history, numbers)

    def find_last_erased_round(self, height: int) -> int:
        """The disk has no fragment up to `height`. A superseded sum can hold a round back."""
        if (height := min(height, self._history.height - 1)) < BOOTSTRAP_HEIGHT:
            return 0
        open_round = self._history.get_decision(height).compute_next_position().round_number
        return min(open_round, self._repair.sum_eraser.find_unerased_round() or open_round) - 1

    def find_unconfirmed_peers(self) -> PeerSet:
        """Return the peers whose confirmation of the decided round this one still lacks."""
        if (state := self._finality.state).has_majority:
            return NO_PEERS
        return self._finality.confirming_peers - state.peers

    def list_lost_rounds(self) -> tuple[list[int], list[int]]:
        """Return the rounds whose labels, and the retained ones whose tallies, no server has."""
        return self._repair.lost_rounds

    def get_status(self) -> Status:
        epoch, attempt = self._history.epoch, self._get_attempt()
        cell, voter = (attempt.cell, attempt.voter) if attempt else (None, None)
        leaders = self._incumbents.iterate_leaders(cell, epoch.height) if cell else ()
        proposers = self._incumbents.iterate_proposers(epoch.layout, epoch.height)
        if attempt and self._incumbents.get_ballot(epoch.height, None) == NO_BALLOT:
            promised = attempt.fleet_acceptor.state.promised  # most peers get no `LeaderNotice`
            proposers = itertools.chain([] if promised == NO_BALLOT else [promised.peer], proposers)
        cause, progress = self._diagnose_round()
        status = Status(
            peer=self._identity.index,
            state="ready" if self._is_ready() else "catching_up",
            last_final_round=self._finality.last_final_round,
            first_missing_round=self._find_missing_round(),
            attempt=epoch.attempt,
            height=epoch.height,
            registered_count=len(epoch.registry.members),
            always_on_count=len(epoch.registry.acceptors),
            decision_quorum=epoch.registry.compute_decision_quorum(epoch.settings),
            target_vote_count=epoch.registry.compute_target(epoch.settings),
            proposer=self._detector.find_unsuspected(proposers),
            cell=cell.index if cell else None,
            cell_leader=self._detector.find_unsuspected(leaders),
            slice_count=epoch.layout.slice_count,
            progress=progress,
            cause=cause,
            conflicting_peers=list(self._conflicts.peers),
            vote="none" if voter is None else voter.state,
            pending_removals=self._membership.describe_removals(),
        )
        if (decision := self._finality.unconfirmed_decision) is None:
            return status
        is_counted = status.peer in (self._finality.unconfirmed_participants or ())
        return replace(
            status,
            attempt=decision.attempt,
            height=decision.height,
            unconfirmed_decision_count=epoch.height - decision.height,
            vote="admitted" if is_counted else "none",
        )

    def submit_vote(self, round_number: int, vote: Vote, now: float) -> VoteResult:
        self._clock.advance_time(now)
        if (attempt := self._get_attempt()) is None or not self._is_ready():
            return VoteResult(VoteState.CATCHING_UP)
        if round_number == self._history.epoch.round_number and self._finality.state.is_final:
            return attempt.voter.submit_vote(vote)
        if 1 <= round_number <= self._history.last_final_round:
            return self._listed_vote.check_final_vote(round_number, vote.digest)
        return VoteResult(VoteState.ROUND_NOT_OPEN)

    def get_record(self, round_number: int) -> RoundRecord | None:
        attempt = self._get_attempt()
        if 1 <= round_number <= self._finality.last_final_round:
            return build_final_record(self._history, round_number)
        current = self._finality.unconfirmed_decision or self._history.epoch
        if attempt is None or not 1 <= round_number == current.round_number:
            return None
        is_sealed = attempt.round_status is not None and attempt.round_status.is_sealed
        is_sealed |= current.height < self._history.height
        return build_current_record(
            self._history, self._disk, current.height, is_sealed, self._diagnose_round()[1]
        )

    def fetch_attendance(self, now: float) -> AttendanceReply | None:
        """Return the proposer's view of the open attempt, or None while it is being fetched."""
        self._clock.advance_time(now)
        attempt = self._get_attempt()
        reply = None if attempt is None else attempt.attendance.fetch_reply()
        if reply is None or (participants := self._finality.unconfirmed_participants) is None:
            return reply
        return replace(reply, is_voting=True, admitted=participants)

    def has_all_votes(self, reply: AttendanceReply) -> bool:
        """Without a quorum, the proposer may reach no holder of an acknowledged vote."""
        epoch = self._history.epoch
        quorum = epoch.registry.compute_decision_quorum(epoch.settings)
        if self._finality.unconfirmed_participants is not None:
            return True
        has_quorum = len(epoch.registry.acceptors - reply.unreachable) >= quorum
        return has_quorum and not isinstance(reply, IncompleteAttendanceReply)

    def fetch_versions(self, now: float) -> VersionsReply | None:
        """Return which releases the acceptors run, or None while the proposer is polling them."""
        self._clock.advance_time(now)
        attempt = self._get_attempt()
        return None if attempt is None else attempt.versions.take_reply()

    def read_labels(self, round_number: int, now: float) -> Labels | None:
        """Return the labels of a final round, or None while they are being fetched."""
        assert 1 <= round_number <= self._finality.last_final_round
        self._clock.advance_time(now)
        return self._labels.serve_labels(round_number)

    def read_accuracy(self) -> FleetAccuracy | None:
        """Return what the voters of the last final round report, if its labels are here."""
        round_number = self._finality.last_final_round
        settings = self._history.get_settings(round_number)
        if not (settings.has_accuracy_probes and round_number):
            return None
        if (labels := self._labels.read_labels(round_number)) is None:
            return None
        averaged_labels = labels.vector[settings.first_averaged_probe :]
        return decode_accuracy(round_number, averaged_labels, settings.class_count)

    @property
    def first_retained_round(self) -> int:
        return self._history.first_retained_round

    def is_retained(self, round_number: int) -> bool:
        return round_number >= self._history.first_retained_round

    def is_tally_permitted(
        self, round_number: int, permission: TallyPermission | None, phone: int | None = None
    ) -> bool:
        """The permission must name this peer or, if a gateway reads for a `phone`, that one."""
        reader = self._identity.index if phone is None else phone
        is_named = permission is not None and permission.reader == reader
        is_own = is_named and self._authorizer.is_reader(self._identity.index, permission)
        return self._authorizer.is_tally_permitted(round_number, permission if is_own else None)

    def read_tally(
        self,
        round_number: int,
        start: int,
        stop: int,
        now: float,
        permission: TallyPermission | None = None,
        is_partial: bool = False,
    ) -> PagedTally | None:
        """Return rows of a final, retained round, or None while they are being computed."""
        self._clock.advance_time(now)
        return self._height_states.read_rows(round_number, start, stop, permission, is_partial)

    def read_decision(self, height: int) -> bytes | None:
        is_decided = height < self._history.height  # a later row may be of another chain
        return self._disk.read_row(Key(Table.DECISION, height)) if is_decided else None

    def read_confirmed_decision(self, height: int) -> bytes | None:
        """Like `read_decision`, but None from the height of an unconfirmed round on."""
        decision = self._finality.unconfirmed_decision
        return self.read_decision(height) if decision is None or height < decision.height else None

    def submit_removals(self, removals: list[Removal], now: float) -> None:
        """The caller has verified their signatures with `Peer.keyring`."""
        self._clock.advance_time(now)
        self._membership.submit_removals(removals)

    def cancel_removals(self, now: float) -> CancelledRemovals:
        self._clock.advance_time(now)
        return self._membership.cancel_removals()

    def find_order_refusal(self, orders: Iterable[KeyOrder]) -> str:
        """Return why the last of the new, signed `orders` cannot change the settings, or ""."""
        try:
            check_submitted_orders(self._history, orders)
        except OrderRefusedError as error:
            return str(error)
        return ""

    def upload_task_part(
        self, file_digest: bytes, size: int, offset: int, data: bytes, now: float
    ) -> None:
        self._clock.advance_time(now)
        self._task_files.add_uploaded_part(file_digest, size, offset, data)

    def report_task_readiness(self, file_digest: bytes, now: float) -> None:
        """The application has that file of the announced task, and can vote on it."""
        self._clock.advance_time(now)
        self._task_files.readiness.add_voter(self._identity.index, file_digest)

    def submit_key_orders(self, orders: Iterable[KeyOrder], now: float) -> None:
        self._clock.advance_time(now)
        self._membership.submit_key_orders(orders)

    def submit_phone_batch(self, batch: PhoneBatch, now: float) -> None:
        """The caller has verified its signature, and repeats the call until a decision has it."""
        self._clock.advance_time(now)
        self._membership.phones.add_batch(batch)

    def submit_signing_key(self, member: Member, signing_key: bytes, now: float) -> None:
        """The phone `member` has proven its Noise key. It may be unregistered or expired.

        The handshake also accepts key orders that the phone supplies. Its join needs the chain's.
        """
        self._clock.advance_time(now)
        is_unused = self._history.epoch.registry.is_unused_index(member.index)
        if is_unused and not self._history.keyring.is_authorized(member):
            return
        if not is_unused or self._membership.phones.add_join(member):
            self._membership.phones.add_registration(member.index, signing_key)

    def find_unrepaired_round(self) -> int | None:
        """Return `first_missing_round` for the case that every silent server still has its disk."""
        attempt = self._get_attempt()
        rounds = (
            self._repair.find_missing_round(),
            None if attempt is None else attempt.redundancy_check.find_missing_round(),
            None if self._is_ready() else self._finality.last_final_round + 1,
        )
        return min(filter(None, rounds), default=None)

    def _find_missing_round(self) -> int | None:
        attempt = self._get_attempt()
        # A lacking holder asks for a renewal only after a timeout, since most are merely late.
        awaits_fragments = attempt is not None and (
            attempt.holder.awaits_fragments() or attempt.cell_leader.has_uninformed_holder()
        )
        rounds = (
            self._history.epoch.round_number if awaits_fragments else None,
            self.find_unrepaired_round(),
            self._repair.silent_servers.find_missing_round(),
            self._find_small_cell_round(),
        )
        return min(filter(None, rounds), default=None)

    def _find_small_cell_round(self) -> int | None:
        """A rolling upgrade from version 7 waits for a null status while the rounds continue."""
        epoch, attempt = self._history.epoch, self._get_attempt()
        if epoch.settings.cluster_version < VERSION_8:
            return None
        has_votes = attempt is not None and attempt.holder.has_small_cell_votes()
        return self._repair.find_small_cell_round() or (epoch.round_number if has_votes else None)

    def _diagnose_round(self) -> tuple[Cause, Progress]:
        return diagnose_round(
            self._get_attempt(),
            self._heartbeats,
            self._history.epoch.registry,
            self._history.epoch.settings,
            self._is_write_stalled(),
            self._conflicts.is_diverged,
            is_registered=self._identity.index in self._history.epoch.registry.members,
            finality=self._finality,
        )
