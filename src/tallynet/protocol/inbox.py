"""Takes each message from another peer to its handler, and notices that the sender is ahead."""

from tallynet.protocol.attempt_sequence import AttemptSequence
from tallynet.protocol.authorization import Authorizer
from tallynet.protocol.chain.conflicts import ChainConflicts
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.dispatcher import ANSWERED_STALE_TYPES, Dispatcher, Handler, Handlers
from tallynet.protocol.messages.base import AttemptMessage, Message
from tallynet.protocol.messages.blobs import BlobInventoryReply, BlobInventoryRequest, SumReport
from tallynet.protocol.messages.history import (
    Decided,
    FreshnessReply,
    HistoryPage,
    HistoryRequest,
    LabelsReply,
    LabelsRequest,
)
from tallynet.protocol.messages.links import Ping, Pong
from tallynet.protocol.messages.membership import JoinRequest, RemovalReply
from tallynet.protocol.messages.monitoring import (
    Heartbeat,
    HeartbeatReply,
)
from tallynet.protocol.messages.relay import ChunkRequest, RelayChunk
from tallynet.protocol.roles.gateway.chain_poll import ChainPolls
from tallynet.protocol.roles.maintenance.catch_up import CatchUp
from tallynet.protocol.roles.maintenance.source_priority import SourcePriority
from tallynet.protocol.roles.maintenance.uplink_meter import UplinkMeter
from tallynet.protocol.services.membership.agent import MembershipAgent


class Inbox:
    def __init__(
        self,
        services: PeerServices,
        sequence: AttemptSequence,
        authorizer: Authorizer,
        conflicts: ChainConflicts,
        catch_up: CatchUp,
        sources: SourcePriority,
        membership: MembershipAgent,
        meter: UplinkMeter,
        handle_tally_message: Handler,
        other_handlers: Handlers,
        polls: ChainPolls | None,
    ) -> None:
        """`other_handlers` take their messages at any height too."""
        environment, history = services.environment, services.history
        self._outbox = environment.outbox
        self._history = history
        self._detector = services.detector
        self._freshness = services.freshness
        self._finality = services.finality
        self._heartbeats = services.heartbeats
        self._forwarder = services.forwarder
        self._sequence = sequence
        self._conflicts = conflicts
        self._catch_up = catch_up
        self._sources = sources
        self._membership = membership
        self._meter = meter
        self._polls = polls
        handlers: Handlers = {
            **other_handlers,
            Ping: self._detector.handle_ping,
            Pong: self._handle_pong,
            Heartbeat: self._handle_heartbeat,
            HeartbeatReply: self._handle_heartbeat_reply,
            Decided: self._sequence.handle_decided,
            ChunkRequest: self._sequence.handle_chunk_request,
            HistoryRequest: self._handle_history_request,
            HistoryPage: services.verifier.guard_handler(
                self._catch_up.handle_page, self._catch_up.list_claims
            ),
            LabelsRequest: services.repair.handle_labels_request,
            BlobInventoryRequest: services.repair.sum_checks.handle_request,
            BlobInventoryReply: services.repair.sum_checks.handle_reply,
            SumReport: services.folds.restorer.handle_report,
            LabelsReply: services.labels.handle_reply,
            FreshnessReply: self._handle_freshness_reply,
            JoinRequest: self._handle_join_request,
            RemovalReply: self._handle_removal_reply,
        }
        self.dispatcher = Dispatcher(
            environment,
            history,
            authorizer,
            self._conflicts,
            handlers,
            handle_tally_message,
            self._sequence.get_attempt_handlers,
        )

    def handle_message(self, sender: int, message: Message) -> None:
        if self._history.epoch.registry.is_phone(
            sender
        ):  # the handshake refuses it too; it must use a gateway
            return
        if not self._conflicts.check_message(sender, message):
            return
        self._detector.handle_message(sender, message)
        if type(message) is RelayChunk:  # the next proposal can wait behind those of past heights
            self._catch_up.handle_chunk()
        if self._sequence.postponed is not None and self._handle_during_step(sender, message):
            return
        self.dispatcher.dispatch_message(sender, message)
        if message.height > self._history.height:
            self._sources.handle_higher_height(sender, message, self._get_fetch_delay(message))

    def _handle_during_step(self, sender: int, message: Message) -> bool:
        """Complete the postponed step and return False, unless `message` does not need that."""
        height, kind = self._history.height, type(message)
        if kind in (Ping, Pong, Decided, ChunkRequest) and message.height <= height + 1:
            # A `Pong` of the old height would hide the decision from a peer that waits for it.
            if kind is Ping and message.height <= height:
                self._sequence.send_decided(sender)
            self.dispatcher.dispatch_message(sender, message)
            return True
        if (
            isinstance(message, AttemptMessage)
            and message.height <= height
            and kind not in ANSWERED_STALE_TYPES
        ):
            return True
        self._sequence.complete_step()
        return not self._conflicts.check_message(sender, message)

    def _handle_pong(self, sender: int, pong: Pong) -> None:
        if pong.request_id is None:
            self._detector.end_round_trip(sender)
        else:
            self._meter.handle_reply(sender, pong.request_id)

    def _handle_heartbeat(self, sender: int, heartbeat: Heartbeat) -> None:
        attempt = self._sequence.attempt
        is_voting = attempt is not None and attempt.is_voting
        self._heartbeats.handle_heartbeat(sender, heartbeat, is_voting)

    def _handle_heartbeat_reply(self, sender: int, reply: HeartbeatReply) -> None:
        self._heartbeats.handle_reply(sender, reply)
        if self._sequence.attempt is not None and reply.height == self._history.height:
            self._sequence.attempt.handle_heartbeat_reply(reply.is_voting)

    def _handle_history_request(self, sender: int, request: HistoryRequest) -> None:
        if self._conflicts.is_diverged:  # a peer from before the fork must not follow this side
            self._outbox.send_message(sender, HistoryPage(self._history.height, [], None))
        else:
            self._catch_up.handle_request(sender, request)

    def _handle_freshness_reply(self, sender: int, reply: FreshnessReply) -> None:
        had_proof = self._freshness.has_proof
        self._freshness.handle_freshness_reply(reply)
        if self._freshness.has_proof and not had_proof:
            self._heartbeats.handle_quorum_proof()
        self._finality.handle_freshness_reply(reply)
        self._forwarder.handle_reply(reply)
        if self._polls is not None:
            self._polls.handle_reply(reply)

    def _handle_join_request(self, sender: int, request: JoinRequest) -> None:
        self._membership.handle_join_request(sender, request)
        self._outbox.send_message(sender, Pong(self._history.height))

    def _handle_removal_reply(self, sender: int, reply: RemovalReply) -> None:
        if reply.level is None:
            self._membership.handle_removal_reply(sender, reply)
        elif self._sequence.attempt is not None:
            self._sequence.attempt.change_forwarder.handle_reply(reply)

    def _get_fetch_delay(self, message: Message) -> float:
        """Return how long to wait for the relay tree, which normally brings the next decision."""
        attempt = self._sequence.attempt
        if attempt is None or not attempt.is_ready or message.height > self._history.height + 1:
            return 0
        delay = self._detector.delays.proposal_delay_seconds
        if isinstance(message, Decided):  # a transfer in progress postpones the fetch
            return delay
        return delay + self._detector.hedge_timeout_seconds
