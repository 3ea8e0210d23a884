"""Gets this peer's vote admitted at one height, unless the round's ledger lists it.

A process that started during the round may have an old or empty disk, and so have forgotten a
vector that was acknowledged. It uploads only once its cell's leader has found its slot free: a
recovery can count any stored vector, so one that is refused must never reach a holder.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Literal

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.chain.holder_tunnel import HolderTunnel
from tallynet.protocol.chain.saved_vote import (
    SavedVote,
    read_saved_vote,
)
from tallynet.protocol.chain.vote_slices import decode_vote
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.interface import Key, Table, VoteResult, VoteState
from tallynet.protocol.messages.dispersal import (
    Admission,
    AdmitRequest,
    DispersalRequest,
    RoundStatus,
    SlotFree,
    Upload,
    UploadRequest,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import VoteId, get_vote_id, is_id_of_vote
from tallynet.protocol.records.serialization import encode_value
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.voter.listed_vote import ListedVote
from tallynet.protocol.roles.voter.uploader import Uploader
from tallynet.tally.codec import VectorCodec
from tallynet.tally.vector import Vector


@dataclass(frozen=True)
class Vote:
    vector: Vector
    digest: bytes


class Voter:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        epoch: Epoch,
        cell: Cell,
        codec: VectorCodec,
        uploader: Uploader,
        freshness: Freshness,
        listed_vote: ListedVote,
        tunnel: HolderTunnel,
        get_measured_uplink: Callable[[], int],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._incumbents = environment.incumbents
        self._detector = detector
        self._disk = disk
        self.admitted_id: VoteId | None = disk.read_row(Key(Table.ADMISSION, epoch.height))
        self._epoch = epoch
        self._cell = cell
        self._codec = codec
        self._uploader = uploader
        self._freshness = freshness
        self._listed_vote = listed_vote
        self._tunnel = tunnel
        self._tunnel_times: dict[
            int, float
        ] = {}  # by leader: of the last upload through the tunnel
        self.is_listed = self._index in epoch.ledger.voters
        self._get_measured_uplink = get_measured_uplink
        self._reported_kbps = 0
        self._pending_request = PendingRequest(detector)
        self._is_answered = self.is_listed
        self._is_admission_synced = self.admitted_id is not None  # by an earlier process
        self._is_slot_free = self._is_sealed = False  # according to the cell's leader
        # The leader that answered last, its session, and until when it is not asked again.
        self._answer: tuple[int, int, float] | None = None
        self._absent = NO_PEERS  # according to the cell's leader
        self._view_time = self._clock.now
        self._active_leaders = NO_PEERS  # those that have reported the round's progress
        self._decision_quorum = epoch.registry.compute_decision_quorum(epoch.settings)
        self._denial_times: dict[int, float] = {}  # by leader: since when it reports no quorum
        self._synced_digest = b""  # of the vote that was fsynced last
        self._vector: Vector | None = None  # of `_saved`, unless that was read from the disk
        self._saved = saved = read_saved_vote(disk, epoch.round_number)
        if saved is not None:
            heights = reversed(range(saved.height, epoch.height))
            rows = (disk.read_row(Key(Table.ADMISSION, height)) for height in heights)
            admitted_id = next(filter(None, rows), None)
            if admitted_id is not None and not is_id_of_vote(admitted_id, saved.digest):
                self._saved = None  # it was displaced, and so may have been refused
        # A vote of this height was sent before a restart. The leader asks if fragments are missing.
        self._should_disperse = self._saved is None or self._saved.height != epoch.height
        if self._saved is not None:
            self._outbox.count_mark(Mark.VOTE_RELOADED)
            disk.call_after_sync(partial(self._handle_sync, self._saved.digest))

    @property
    def is_waiting(self) -> bool:
        return self._saved is not None and not self._is_answered

    @property
    def state(self) -> Literal["none", "pending", "admitted"]:
        if self.is_listed or self.admitted_id is not None:
            return "admitted"
        return "none" if self._saved is None else "pending"

    def warm_up(self) -> None:
        self._codec.prepare_slices(self._cell.slice_count)

    def submit_vote(self, vote: Vote) -> VoteResult:
        """A vector that any process has uploaded stays pending: a recovery may yet count it."""
        result = self._check_vote(vote)
        if result.state not in (VoteState.ALREADY_VOTED, VoteState.CATCHING_UP):
            return result
        if is_sent := self._listed_vote.sent_vectors.check_sent(vote.digest):
            return VoteResult(VoteState.PENDING, self._find_earlier_attempt(vote.digest))
        if is_sent is None:
            return VoteResult(VoteState.CATCHING_UP)
        self._listed_vote.record_refusal(self._epoch.round_number)
        return result

    def _check_vote(self, vote: Vote) -> VoteResult:
        if self.is_listed:
            return self._check_listed_vote(vote)
        is_admitted = is_id_of_vote(self.admitted_id, vote.digest)
        if self._saved is None:
            if self._has_sent_other_vector(vote.digest):
                return VoteResult(VoteState.ALREADY_VOTED)
            self._detector.adopt_suspicions(self._absent)
            self._save_vote(vote)
            self.check_timeouts()
        assert self._saved is not None
        if is_admitted and vote.digest != self._saved.digest:
            # It was sent before the disk was lost. Only a saved vote is resubmitted after an abort.
            self._save_vote(vote)
        is_synced = self._is_admission_synced and self._synced_digest == vote.digest
        if is_admitted and is_synced:
            return VoteResult(VoteState.ACKNOWLEDGED, self._epoch.attempt)
        is_displaced = self._is_admission_synced and not is_admitted
        if vote.digest != self._saved.digest or is_displaced:
            return VoteResult(self._classify_other_vector())
        return VoteResult(VoteState.PENDING, self._find_earlier_attempt(vote.digest))

    def _check_listed_vote(self, vote: Vote) -> VoteResult:
        state = self._listed_vote.compare_vote(self._epoch.round_number, vote.digest)
        # A saved vector is submitted again if an abort releases the listed one.
        is_saved = self._saved is not None and self._saved.digest == vote.digest
        if state is VoteState.ALREADY_VOTED and not is_saved:
            return VoteResult(state)
        if state is VoteState.ACKNOWLEDGED:
            if self._saved is None or self._saved.digest != vote.digest:
                self._save_vote(vote)  # only a saved vote is resubmitted after an abort
            if self._synced_digest == vote.digest:
                return VoteResult(state, self._epoch.attempt)
        return VoteResult(VoteState.PENDING, self._find_earlier_attempt(vote.digest))

    @property
    def _is_fresh(self) -> bool:
        """Whether this process has sent every vector that this peer has sent in the round."""
        status = self._freshness.get_acceptor_status(self._epoch.round_height)
        return status is AcceptorStatus.FRESH

    def _may_upload(self, digest: bytes) -> bool:
        return self._is_fresh or self._is_slot_free or bool(self._find_earlier_attempt(digest))

    def _find_earlier_attempt(self, digest: bytes) -> int:
        return self._listed_vote.find_admitted_attempt(self._epoch.aborted_heights, digest)

    def _has_sent_other_vector(self, digest: bytes) -> bool:
        """A vector that an aborted attempt has admitted keeps the slot: it may yet be recovered."""
        if self._find_earlier_attempt(digest):
            return False
        reset_height = self._epoch.reset_height  # no earlier vote can be decoded
        heights = (height for height in self._epoch.aborted_heights if height >= reset_height)
        if any(self._disk.read_row(Key(Table.ADMISSION, height)) for height in heights):
            return True
        saved = read_saved_vote(self._disk, self._epoch.round_number)  # its slices may be damaged
        is_other = saved is not None and saved.height >= reset_height and saved.digest != digest
        return is_other and self._is_fresh

    def _classify_other_vector(self) -> VoteState:
        """An earlier process may have sent that vector, and its disk may be lost or old."""
        is_certain = self._is_fresh or self._is_admission_synced
        return VoteState.ALREADY_VOTED if is_certain else VoteState.CATCHING_UP

    def set_absent_peers(self, absent: PeerSet) -> None:
        self._absent, self._view_time = absent, self._clock.now

    def add_active_leader(self, leader: int, status: RoundStatus) -> None:
        """The first candidate that this peer reaches may itself reach too few holders."""
        self._active_leaders |= PeerSet.from_indices([leader])
        if status.is_sealed and not self._is_sealed:  # the backoff could outlast the cell's wait
            self._is_sealed, self._pending_request = True, PendingRequest(self._detector)
        count = status.progress.reachable_count
        if status.is_blocked or (count is not None and count < self._decision_quorum):
            self._denial_times.setdefault(leader, self._clock.now)
        else:
            self._denial_times.pop(leader, None)

    def handle_admission(self, sender: int, admission: Admission) -> None:
        if admission.vote_id is not None and self.admitted_id is None:
            # It lets the peer answer a repeated request without any other peer, for ever.
            key = Key(Table.ADMISSION, self._epoch.height)
            if self._disk.read_row(key) != admission.vote_id:
                self._disk.write_row(key, admission.vote_id)
            self._disk.call_after_sync(self._handle_admission_sync)
        self._is_answered, self.admitted_id = True, admission.vote_id or self.admitted_id
        if not admission.is_backup:
            reminder_time = self._clock.now + self._timing.reminder_interval_seconds
            self._answer = (sender, self._detector.get_session(sender), reminder_time)
            self._pending_request = PendingRequest(self._detector)
        self._outbox.notify_progress()
        vote_id, saved = admission.vote_id, self._saved
        if saved and vote_id is not None and not is_id_of_vote(vote_id, saved.digest):
            self._outbox.count_mark(Mark.VOTE_DISPLACED)

    def handle_free_slot(self, sender: int, _: SlotFree) -> None:
        self._is_slot_free = True
        self._clock.schedule_check(self._clock.now)

    def handle_dispersal_request(self, sender: int, request: DispersalRequest) -> None:
        if self._saved is None:
            self._outbox.send_message(sender, UploadRequest(self._epoch.height, is_own=True))
        elif request.vote_id == get_vote_id(self._saved.digest):
            self._should_disperse = self._is_slot_free = True
            self._uploader.handle_dispersal_request(sender, request)
            self._clock.schedule_check(self._clock.now)

    def check_timeouts(self) -> None:
        """Must be called only once the peer has caught up."""
        if self.state == "none":
            self._uploader.prepare_upload()
        if self._saved is None or self.is_listed:
            return
        height = self._epoch.height
        if self._saved.height != height:  # that height has ended without listing it
            digest = self._saved.digest
            if (
                vector := decode_vote(self._codec, self._saved.slices, get_vote_id(digest))
            ) is None:
                self._saved = None  # it may have caused the abort; the client can submit it again
                return
            self._save_vote(Vote(vector, digest))
        # A measurement that ends after the admission can still correct the next layout.
        if (kbps := self._get_measured_uplink()) != self._reported_kbps:
            self._reported_kbps, self._answer = kbps, None
            self._pending_request = PendingRequest(self._detector)
        if self._is_request_suspended():
            return
        self._clock.schedule_tick()
        digest = self._saved.digest
        # The detector ignores a report about a leader that it has just heard, so that is probed.
        is_replaced = next(self._incumbents.iterate_leaders(self._cell, height)) in self._absent
        wait_start = self._view_time if is_replaced and not self._is_answered else None
        leader = self._detector.select_peer(
            self._incumbents.iterate_leaders(self._cell, height), wait_start
        )
        if leader is not None:
            self._request_admission(None, leader, digest)
        if not self._is_answered and (tunneled := self._tunnel.find_leader(self._cell)) is not None:
            self._submit_through_tunnel(tunneled, self._saved)
        for other in () if self._is_answered else self._select_other_leaders(leader):
            if other != leader:
                self._request_admission(other, other, digest)
        if self._uploader.is_blocked and not self._is_answered and leader != self._index:
            # As a leader, it tells the proposer which holders it misses.
            self._request_admission(self._index, self._index, digest)
        if self._should_disperse and not self._is_answered and self._may_upload(digest):
            self._listed_vote.sent_vectors.record_upload(digest)
            self._uploader.ensure_upload(get_vote_id(digest), self._saved.slices, self._vector)

    def _select_other_leaders(self, leader: int | None) -> PeerSet:
        """Return the active leaders and, if `leader` has long reported no quorum, a backup.

        That is a quorum of the fleet, or of the cell's holders.
        """
        others = self._active_leaders - self._detector.suspected
        if leader is None:
            return others
        if leader not in self._denial_times:  # after a heal, requests would keep the others leading
            is_active = leader in others
            return others - PeerSet.from_indices(self._denial_times) if is_active else others
        delay = self._timing.takeover_delay_seconds  # each backup is asked for twice as long
        backup = self._detector.select_backup(
            self._incumbents.iterate_leaders(self._cell, self._epoch.height),
            self._denial_times[leader] - delay,
            period_seconds=2 * delay,
        )
        return others if backup is None else others | PeerSet.from_indices([backup])

    def _request_admission(self, key: int | None, leader: int, digest: bytes) -> None:
        delay = self._timing.ping_timeout_seconds
        delay += self._detector.delays.get_overload_delay(leader)
        if self._pending_request.is_due(leader, key, delay):
            request = AdmitRequest(
                self._epoch.height,
                get_vote_id(digest),
                self._reported_kbps,
                vote_bytes=sum(map(len, self._saved.slices)) if self._saved else 0,
                is_slot_unknown=not self._may_upload(digest),
            )
            self._outbox.send_message(leader, request)
            if self._uploader.is_late:
                self._outbox.send_trailer(leader)

    def _submit_through_tunnel(self, leader: int, vote: SavedVote) -> None:
        """The leader is the delegate. No upload is repeated while it may be queued."""
        now, tunnel, time = self._clock.now, self._tunnel, self._tunnel_times.get(leader)
        height, vote_id = self._epoch.height, get_vote_id(vote.digest)
        is_due = time is None or (
            now >= time + self._timing.failover_timeout_seconds and tunnel.has_drained(leader, time)
        )
        if is_due and self._may_upload(vote.digest):
            self._tunnel_times[leader] = now
            self._listed_vote.sent_vectors.record_upload(vote.digest)
            tunnel.send_request(leader, Upload(height, vote_id, vote.slices))
        if self._pending_request.is_due(leader, (leader, self._tunnel_times.get(leader))):
            request = AdmitRequest(
                height, vote_id, is_slot_unknown=not self._may_upload(vote.digest)
            )
            tunnel.send_request(leader, request)

    def _is_request_suspended(self) -> bool:
        """An answered voter asks again only rarely, in case no other peer wakes a new leader."""
        if self._answer is None:
            return False
        leader, session, reminder_time = self._answer
        is_connected = self._detector.get_session(leader) == session
        return is_connected and not self._clock.check_deadline(reminder_time)

    def _save_vote(self, vote: Vote) -> None:
        slices = self._codec.encode_slices(vote.vector, self._cell.slice_count)
        self._vector = vote.vector
        self._saved = SavedVote(vote.digest, self._epoch.height, slices)
        disk = self._disk
        disk.write_row(Key(Table.VOTE, self._epoch.round_number), encode_value(self._saved))
        disk.call_after_sync(partial(self._handle_sync, vote.digest))

    def _handle_admission_sync(self) -> None:
        self._is_admission_synced = True
        self._outbox.notify_progress()

    def _handle_sync(self, digest: bytes) -> None:
        self._synced_digest = digest
        if self._is_answered:
            self._outbox.notify_progress()
