"""One peer's whole protocol: events in, effects out.

The driver reports events through the `handle_` methods, then calls `collect_effects`.
`Peer.requests` serves the peer's own client.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from random import Random
from typing import Any

from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.formatting import format_peers
from tallynet.protocol.attempt import Attempt
from tallynet.protocol.attempt_sequence import AttemptSequence
from tallynet.protocol.authorization import Authorizer
from tallynet.protocol.chain.abandoned_rows import discard_mixed_rows
from tallynet.protocol.chain.conflicts import ChainConflicts
from tallynet.protocol.chain.duplicate_indices import record_duplicate_index
from tallynet.protocol.chain.history import History, compute_chain_tag
from tallynet.protocol.chain.holder_tunnel import HolderTunnel
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.chain.peer_versions import PeerVersions
from tallynet.protocol.chain.transfer_gate import TransferGate
from tallynet.protocol.client_requests import ClientRequests
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.dispatcher import Handlers
from tallynet.protocol.environment.change_verifier import ChangeVerifier
from tallynet.protocol.environment.clock import PeerClock
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.environment.environment import Environment, Identity
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.outbox import PeerOutbox
from tallynet.protocol.environment.timing import DEFAULT_TIMING, Timing
from tallynet.protocol.genesis import Genesis, Member, Removal, Settings
from tallynet.protocol.inbox import Inbox
from tallynet.protocol.interface import (
    Effects,
    StorageReader,
)
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.history import (
    Decided,
    FreshnessRequest,
    HistoryRequest,
    LabelsRequest,
)
from tallynet.protocol.messages.inventory import SealedMessage
from tallynet.protocol.messages.links import Ping
from tallynet.protocol.messages.membership import JoinRequest
from tallynet.protocol.messages.monitoring import (
    Heartbeat,
)
from tallynet.protocol.messages.tallying import VoteIdsReply
from tallynet.protocol.placement.delegation import estimate_fragment_seconds, estimate_vote_seconds
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.replication.finality import Finality
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.gateway.gateway import Gateway, build_plain_handlers
from tallynet.protocol.roles.holder.inventory_reporter import InventoryReporter
from tallynet.protocol.roles.maintenance.catch_up import CatchUp
from tallynet.protocol.roles.maintenance.contacts import ContactSearch
from tallynet.protocol.roles.maintenance.heartbeats import Heartbeats
from tallynet.protocol.roles.maintenance.label_election import LabelElection
from tallynet.protocol.roles.maintenance.repair import Repair
from tallynet.protocol.roles.maintenance.source_priority import SourcePriority
from tallynet.protocol.roles.maintenance.uplink_meter import UplinkMeter
from tallynet.protocol.roles.proposer.recovery import RecoveryPlan, describe_history_source
from tallynet.protocol.roles.voter.listed_vote import ListedVote
from tallynet.protocol.services.blobs.service import BlobService
from tallynet.protocol.services.dispersal.upload_bases import UploadBases
from tallynet.protocol.services.membership.agent import MembershipAgent
from tallynet.protocol.services.routing.freshness_forwarder import FreshnessForwarder
from tallynet.protocol.services.tallying.fold_driver import FoldDriver
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.protocol.services.task_files.service import TaskFiles
from tallynet.protocol.services.voter_leases import VoterLeases
from tallynet.tally.labels import Labels
from tallynet.voter_protocol.keys import SigningKey

_CATCH_UP_TYPES = (Ping, Heartbeat, FreshnessRequest, JoinRequest, HistoryRequest, LabelsRequest)


class Peer:
    def __init__(
        self,
        genesis: Genesis,
        member: Member,
        reader: StorageReader,
        seed: int,
        now: float,
        timing: Timing = DEFAULT_TIMING,
        read_unix_time: Callable[[], float] | None = None,
        retained_label_count: int | None = None,
        contacts: Sequence[int] = (),
        origin: DiskOrigin = DiskOrigin.UNVERIFIED,
        *,
        derive_tunnel_key: Callable[[Member], bytes],
        gateway_key: SigningKey | None = None,
        is_stalled: Callable[[int], bool] = lambda _: False,
    ) -> None:
        """`seed` must differ for each process start. `now` is in seconds, on a monotonic clock.

        With `gateway_key`, the peer serves phones, and signs for them while the list has that key.
        `is_stalled(peer)` is whether TCP is retransmitting to `peer` after a timeout.
        """
        self._random = random = Random(seed)
        identity = Identity(member.index, random.getrandbits(62), member, timing)
        self._identity = identity
        self._clock = PeerClock(now, timing.tick_interval_seconds, read_unix_time)
        self._outbox = PeerOutbox(member.index)
        self._environment = environment = Environment(identity, self._clock, self._outbox)
        self.marks = self._outbox.marks
        self._disk = disk = Disk(reader)
        self._write_time = math.inf  # when the outstanding write began
        self._history = history = History(genesis, disk, timing.repair_delay_seconds)

        def get_height() -> int:
            return history.height

        def is_server(peer: int) -> bool:
            return peer in history.epoch.registry.servers

        def estimate_queue_seconds(peer: int) -> float:
            return estimate_fragment_seconds(history.epoch.settings, history.epoch.layout, peer)

        detector = FailureDetector(
            environment, get_height, is_server, estimate_queue_seconds, is_stalled
        )
        self._detector = detector
        self._verifier = verifier = ChangeVerifier(environment, get_height, lambda: history.keyring)
        self._freshness = Freshness(environment, disk, get_height, origin)
        discard_mixed_rows(disk, history)
        self._finality = Finality(environment, disk, history, self._freshness)
        contact_peers = PeerSet.from_indices(contacts)
        self._conflicts = ChainConflicts(
            environment, detector, random, history, contact_peers, lambda: self.lacks_quorum
        )
        self._labels = LabelStore(environment, detector, disk, history)
        gate = TransferGate(environment, history, lambda: self._attempt)
        self._tunnel = tunnel = HolderTunnel(
            environment, detector, random, history, derive_tunnel_key
        )
        self._blobs = BlobService(environment, detector, disk, history, gate, tunnel)
        self._height_states = HeightStates(
            environment,
            detector,
            disk,
            random,
            history,
            self._labels.fetch_codec,
            self._blobs,
            tunnel,
        )
        self._folds = FoldDriver(
            environment,
            history,
            self._height_states,
            self._blobs,
            lambda: self._repair.lost_rounds[1],
        )
        self._election = LabelElection(
            environment, history, self._labels, self._height_states.stored_sums
        )
        self._authorizer = Authorizer(
            member.index, history, lambda h: self._height_states.get_store(h).epoch
        )
        self._bases = UploadBases(environment, history)
        self._catch_up = CatchUp(
            environment,
            detector,
            disk,
            random,
            history,
            self._labels,
            lambda decisions: self._sequence.apply_decisions(decisions),
        )
        self._sources = SourcePriority(
            environment,
            detector,
            history,
            self._freshness,
            contact_peers,
            self._catch_up.handle_higher_height,
        )
        self._membership = MembershipAgent(
            environment, detector, verifier, history, self._freshness
        )
        self._meter = UplinkMeter(environment, detector, random, history)
        self._heartbeats = Heartbeats(
            environment,
            detector,
            random,
            history,
            lambda: "" if self._attempt is None else self._attempt.explain_quorum(),
        )
        self.task_files = TaskFiles(
            environment,
            detector,
            disk,
            random,
            history,
            gate,
            self._heartbeats.list_parents,
            lambda: self._blobs.window_bytes,
        )
        self._repair = Repair(
            environment,
            detector,
            disk,
            history,
            self._freshness,
            self._labels,
            self._height_states,
            self._blobs,
            self.task_files,
            self._heartbeats.find_unreachable_peers,
        )
        self._forwarder = FreshnessForwarder(environment, detector, random, history)
        self._contacts = ContactSearch(environment, detector, history, contacts)
        self.gateway = (
            None
            if gateway_key is None
            else Gateway(
                environment,
                self._clock,
                detector,
                disk,
                random,
                history,
                self._freshness,
                self._finality,
                self._labels,
                self._height_states,
                self._membership,
                self.task_files,
                gateway_key,
                lambda: self.is_ready,
                lambda: self.lacks_quorum,
                lambda: self._is_write_stalled,
                lambda: self.requests.list_lost_rounds()[0],
            )
        )
        listed_vote = ListedVote(environment, disk, history, self._height_states, self._freshness)
        self.versions = PeerVersions(environment, detector, history)
        services = PeerServices(
            environment,
            detector,
            disk,
            random,
            verifier,
            history,
            self._freshness,
            self._finality,
            self._labels,
            self._folds,
            self._bases,
            VoterLeases(environment, detector, history),
            self._heartbeats,
            self._repair,
            self._forwarder,
            listed_vote,
            InventoryReporter(disk, random, history, self._height_states.find_loaded_fragments),
            tunnel,
            self.versions,
            self.task_files.readiness,
            self._meter.get_measured_uplink,
            self._get_history_source,
        )
        self._sequence: AttemptSequence = AttemptSequence(
            services,
            self._height_states,
            self._blobs,
            self._meter,
            self._catch_up,
            lambda: self._dispatcher.dispatch_early_messages(),
            retained_label_count,
        )
        gateway_handlers = (
            self.gateway.handlers
            if self.gateway
            else build_plain_handlers(environment, history, self._height_states)
        )
        other_handlers: Handlers = {
            VoteIdsReply: listed_vote.sent_vectors.handle_reply,
            SealedMessage: partial(tunnel.handle_message, self._dispatch_tunneled_message),
        }
        self._inbox = Inbox(
            services,
            self._sequence,
            self._authorizer,
            self._conflicts,
            self._catch_up,
            self._sources,
            self._membership,
            self._meter,
            self._height_states.handle_message,
            gateway_handlers | self._blobs.handlers | self.task_files.handlers | other_handlers,
            self.gateway.polls if self.gateway else None,
        )
        self._dispatcher = self._inbox.dispatcher
        self.requests = ClientRequests(
            self._identity,
            self._clock,
            self._disk,
            self._outbox,
            environment.incumbents,
            self._history,
            self._detector,
            self._conflicts,
            self._labels,
            self._height_states,
            self._authorizer,
            self._membership,
            self._repair,
            self._heartbeats,
            self.task_files,
            self._finality,
            listed_vote,
            lambda: self._attempt,
            lambda: self.is_ready,
            lambda: self._is_write_stalled,
        )
        self._sequence.ensure_attempt()

    # Events

    def handle_message(self, sender: int, message: Message, now: float) -> None:
        self._clock.advance_time(now)
        if not self._is_write_stalled:
            self._inbox.handle_message(sender, message)

    def handle_connection_failure(self, peer: int, now: float, is_refused: bool = False) -> None:
        """`is_refused`: the host of `peer` has answered a dial, and no process listens there."""
        self._clock.advance_time(now)
        self._detector.handle_connection_failure(peer, is_refused)

    def handle_activity(self, peer: int, now: float) -> None:
        """A long frame from `peer` is arriving, which delays its other messages."""
        self._clock.advance_time(now)
        if not self._is_write_stalled and peer not in self.conflicting_peers:
            self._detector.record_message(peer)
            self._catch_up.handle_activity(peer)

    def handle_transfer_delay(
        self, peer: int, seconds: float, is_inbound: bool, has_loss: bool, now: float
    ) -> None:
        """A transfer to or from `peer` has lasted `seconds` because a link is slow."""
        self._clock.advance_time(now)
        epoch = self._history.epoch
        if is_inbound:
            expected_seconds = estimate_vote_seconds(epoch.settings, epoch.layout, peer)
            seconds -= min(expected_seconds, self._identity.timing.ping_timeout_seconds)
        if seconds > 0:
            self._detector.delays.add_sample(peer, seconds, has_loss)
        if is_inbound:
            self.handle_activity(peer, now)

    def handle_reconnection(self, peer: int, now: float) -> None:
        """`peer` is reachable, but messages to it may have been lost."""
        self.handle_connection_failure(peer, now)
        self.handle_activity(peer, now)

    def handle_duplicate_index(self, peer: int, now: float) -> None:
        """A key that is not the registered one has a valid certificate for the index `peer`."""
        self._clock.advance_time(now)
        record_duplicate_index(self._disk, peer)

    def handle_too_old_peer(self, peer: int, now: float) -> None:
        """A handshake has shown that the release of `peer` does not speak the cluster version."""
        self._clock.advance_time(now)
        self.versions.record_too_old_peer(peer)

    def handle_lost_blobs(self, now: float) -> None:
        """The storage has stopped listing blobs whose files have disappeared."""
        self._clock.advance_time(now)
        self._blobs.store.record_damage()
        self._clock.schedule_check(now)

    def handle_write_done(self, now: float) -> None:
        self._clock.advance_time(now)
        self._write_time = math.inf
        self._disk.handle_write_done()

    def handle_job_result(
        self, callback: Callable[[Any], None], result: object, now: float
    ) -> None:
        """`result` is None if the process that ran the job has failed."""
        self._clock.advance_time(now)
        callback(result)

    def handle_timeout(self, now: float) -> None:
        self._clock.advance_time(now)
        if self._clock.run_due_calls():
            return
        self._detector.record_lag(self._clock.begin_check())
        if self._is_write_stalled:
            self._outbox.count_mark(Mark.WRITE_STALLED)
            if self.gateway is not None:
                self.gateway.refuse_requests()
            self._clock.schedule_tick()
            return
        if (step := self._sequence.postponed) and not self._clock.check_deadline(step.deadline):
            return
        self._sequence.complete_step()
        self._sequence.apply_chosen_proposal()
        self._detector.check_timeouts()
        self._conflicts.check_timeouts()
        self._verifier.check_timeouts()
        is_voting = self._attempt is not None and self._attempt.voter.is_waiting
        self._heartbeats.check_timeouts()
        is_waiting = is_voting or not self.is_ready or self._heartbeats.is_degraded
        if self._attempt is not None:
            self._catch_up.postpone_request(self._attempt.relay.get_transfer_deadline())
        self._sources.check_timeouts()
        self._catch_up.check_timeouts(is_waiting, self._sequence.get_proposal_hash)
        self._contacts.check_timeouts(self.is_ready)
        self._labels.check_timeouts()
        self._bases.check_timeouts()
        self._blobs.check_timeouts()
        self._height_states.check_timeouts()
        self._election.check_timeouts()
        self._membership.check_timeouts()
        self._sequence.vote_eraser.check_timeouts()
        self._sequence.expiry.check_timeouts()
        self.task_files.check_timeouts(self.is_ready)
        if self.gateway is not None:
            self.gateway.check_timeouts()
        self._sequence.ensure_attempt()
        if self._sequence.deciding_attempt is not None:
            self._sequence.deciding_attempt.check_timeouts()
        if self._attempt is not None and self._freshness.has_newest_decision:
            self._repair.check_timeouts(self._attempt.is_voting)
        if self._attempt is not None and self._attempt.is_ready:
            self._meter.check_timeouts(self._attempt.is_link_busy)

    def read_chosen_labels(self, round_number: int) -> Labels | None:
        """Return the labels of the open round if they are final, before the next height is built.

        After a result, the driver must call `complete_step` before any other client request.
        """
        is_served = self.is_ready and self.gateway is None  # phones make requests at any time
        return self._sequence.read_chosen_labels(round_number) if is_served else None

    def complete_step(self, now: float) -> None:
        """Apply the `postponed_decision`."""
        self._clock.advance_time(now)
        self._sequence.complete_step()

    def resign_roles(self, now: float) -> bool:
        """Hand over the leader's and the proposer's role. Repeat the call while it returns True."""
        self._clock.advance_time(now)
        self._sequence.complete_step()
        attempt = self._sequence.attempt
        return attempt is not None and attempt.elections.resign_roles()

    def prepare_recovery(self, now: float) -> str:
        """Fetch later decisions from any peer. Return a description until that has ended."""
        self._clock.advance_time(now)
        self._sources.check_timeouts(is_ordered=True)
        source = self._get_history_source()
        return "" if source is None else describe_history_source(source)

    def submit_recovery(self, plan: RecoveryPlan, now: float) -> str:
        """Return what keeps the verified order from taking effect at this height, if anything."""
        obstacle = self.prepare_recovery(now)
        if (attempt := self._sequence.deciding_attempt) is None:
            return self.requests.get_status().progress.reason
        if servers := self._conflicts.unregistered_servers:  # no poll reaches them
            return (
                f"another chain of decisions runs on {format_peers(servers)}. To follow it, stop "
                "this peer and move its state directory away; to abandon it, stop those servers"
            )
        return obstacle or attempt.submit_recovery(plan)

    def has_effects(self, deadline: float) -> bool:
        """Return whether `collect_effects` has more to report than the known `deadline`."""
        has_work = (
            self._outbox.has_effects or self._disk.has_batch or self._sequence.has_chosen_hash
        )
        return has_work or self._clock.deadline != deadline

    def collect_effects(self) -> Effects:
        while (message := self._outbox.take_local_message()) is not None:
            self._dispatcher.dispatch_stored_message(self._identity.index, message)
        self._sequence.announce_chosen_proposal()
        if (batch := self._disk.take_batch()) is not None:
            self._write_time = self._clock.now
        effects = self._outbox.take_effects(batch, self._clock.deadline)
        messages = self._tunnel.route_replies(effects.messages)
        effects.messages = [(peer, self.tag_message(item)) for peer, item in messages]
        return effects

    def call_after_sync(self, callback: Callable[[], None]) -> None:
        """Flush the rows whose fsync was postponed, as before a clean stop."""
        self._disk.call_after_sync(callback)

    def tag_message(self, message: Message) -> Message:
        """Return `message` as this peer sends it."""
        if type(message) is Decided:  # it can precede this peer's own step to that height
            return replace(message, chain_tag=compute_chain_tag(message.decision_hash))
        return replace(message, chain_tag=self._history.get_chain_tag(message.height))

    # State that the driver reads

    @property
    def is_ready(self) -> bool:
        is_confirmed = self._attempt is not None and self._attempt.is_ready
        return is_confirmed and not self._conflicts.is_diverged

    @property
    def is_proposer_candidate(self) -> bool:
        epoch = self._history.epoch
        return self._identity.index in epoch.layout.iterate_proposers(epoch.height)

    @property
    def conflicting_peers(self) -> PeerSet:
        return self._conflicts.peers

    @property
    def is_diverged(self) -> bool:
        return self._conflicts.is_diverged

    @property
    def has_fetched_other_chain(self) -> bool:
        """Whether the disk is diverged, and has only what other peers have sent it."""
        return self._freshness.is_disk_unconfirmed and self._conflicts.is_diverged

    @property
    def lacks_quorum(self) -> bool:
        return self._heartbeats.lacks_quorum

    @property
    def last_final_round(self) -> int:
        return self._finality.last_final_round

    @property
    def last_decided_round(self) -> int:
        """It is `last_final_round` + 1 while that round waits for confirmations."""
        return self._history.last_final_round

    @property
    def postponed_decision(self) -> Decision | None:
        """The chosen `Final` of the open round, if all other state is still that of its height."""
        return None if self._sequence.postponed is None else self._sequence.postponed.decision

    @property
    def keyring(self) -> Keyring:
        return self._history.keyring

    @property
    def settings(self) -> Settings:
        """Those of the round after `last_final_round`."""
        return self.keyring.get_settings(self.last_final_round + 1)

    @property
    def cluster_version(self) -> int:
        """That of the current height, which selects what this peer sends and stores."""
        return self._history.epoch.settings.cluster_version

    @property
    def registry(self) -> Registry:
        return self._history.epoch.registry

    def serves_after_removal(self, message: Message) -> bool:
        """A removed peer leads those that are behind it to its successors, and answers no other.

        Its height stays behind, and must not reassure a peer that has the same.
        """
        return message.height < self._history.height and type(message) in _CATCH_UP_TYPES

    def read_removal(self, peer: int) -> Removal:
        return self._history.read_removal(peer)

    @property
    def _attempt(self) -> Attempt | None:
        return self._sequence.attempt

    @property
    def _is_write_stalled(self) -> bool:
        return self._clock.now > self._write_time + self._identity.timing.write_timeout_seconds

    def _dispatch_tunneled_message(self, source: int, message: Message) -> None:
        self._dispatcher.dispatch_stored_message(source, message)

    def _get_history_source(self) -> int | None:
        """Return the peer whose later decisions this one is fetching, or has yet to fetch."""
        source = self._catch_up.source
        return self._sources.deferred_source if source is None else source
