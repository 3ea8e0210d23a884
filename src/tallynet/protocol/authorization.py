"""Which peer may send which message. `RULES` has one entry for each message type.

A peer without a role can submit its own vote, read results, announce that it is there, and relay
the operator's signed orders. A role counts for each of its candidates, since no peer can tell which
of them the others reach. So a rule depends only on the chain, never on the failure detector.
"""

from collections.abc import Callable
from functools import lru_cache
from typing import Any

from tallynet.protocol.chain.current_keepers import get_current_keepers
from tallynet.protocol.chain.custody import Custody
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.chain.tally_plan import TallyPlan, find_tally_plan
from tallynet.protocol.messages import (
    blobs,
    cell_log,
    dispersal,
    election,
    gateway,
    history,
    inventory,
    links,
    membership,
    monitoring,
    relay,
    reports,
    tallying,
    task_files,
)
from tallynet.protocol.messages.base import Message, TallyMessage
from tallynet.protocol.placement.relay_tree import ROOT_NODE
from tallynet.protocol.placement.task_graph import Edge
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.permission import TallyPermission

# A peer that reaches no leader forwards its own request, to level 1 of the router's tree.
MAX_OWN_REQUEST_LEVEL = 1


class Authorizer:
    def __init__(
        self,
        index: int,
        chain: History,
        get_epoch: Callable[[int], Epoch],
    ) -> None:
        self.index = index
        self.chain = chain
        self._get_epoch = get_epoch
        self._is_signed = lru_cache(maxsize=8)(Keyring.is_authorized)
        self.get_own_cell = lru_cache(maxsize=1)(lambda layout: layout.get_cell(index))

    def is_authorized(self, sender: int, message: Message) -> bool:
        """A `TallyMessage` is judged at its subject height, and any other at this peer's height."""
        epoch = self.chain.epoch
        if isinstance(message, TallyMessage):
            is_known = BOOTSTRAP_HEIGHT < message.subject_height <= epoch.height
            if not is_known or sender not in epoch.registry.members:
                return False
            epoch = self._get_epoch(message.subject_height)
        return RULES[type(message)](Sender(sender, epoch, self), message)

    def is_reader(self, peer: int, permission: TallyPermission | None) -> bool:
        """Return whether `peer` may use `permission`. A gateway reads for its phones."""
        if permission is None or permission.reader == peer:
            return True
        is_gateway = peer in self.chain.keyring.listed_servers
        return is_gateway and permission.reader in self.chain.epoch.registry.phones

    def is_tally_permitted(self, round_number: int, permission: TallyPermission | None) -> bool:
        return self.chain.get_settings(round_number).minimum_label_votes == 1 or (
            permission is not None
            and permission.round_number == round_number
            and self._is_signed(self.chain.keyring, permission)
        )


class Sender:
    """The roles of the peer `index` in `epoch`. "The cell" is that of the receiver."""

    def __init__(self, index: int, epoch: Epoch, authorizer: Authorizer) -> None:
        self.index = index
        self._epoch = epoch
        self._layout = epoch.layout
        self._authorizer = authorizer

    @property
    def _custody(self) -> Custody:
        return Custody(self._authorizer.chain, self._epoch)

    def is_enrolled(self, _: Message) -> bool:
        """The handshake has checked its certificate. It may have yet to join."""
        return True

    def is_registered(self, _: Message) -> bool:
        return self.index in self._authorizer.chain.epoch.registry.members

    def is_server(self, _: Message) -> bool:
        return self._authorizer.chain.epoch.is_server(self.index)

    def is_server_if_registering(self, message: membership.ChangeRequest) -> bool:
        return self.is_server(message) if message.registrations else self.is_registered(message)

    def is_server_or_node_owner(self, message: monitoring.Heartbeat) -> bool:
        """The handler uses only the height of an unregistered sender, or of another height."""
        own_node = self._layout.get_node(self.index)
        is_ignored = own_node is None or message.height != self._epoch.height
        return is_ignored or message.node == own_node or self.is_server(message)

    def is_server_or_starting_peer(self, message: history.FreshnessRequest) -> bool:
        named = {*message.peers, *(peer for peer, _ in message.incarnations)}
        is_own = named <= {self.index} and message.level <= MAX_OWN_REQUEST_LEVEL
        return self.is_server(message) or (is_own and self.is_registered(message))

    def is_server_or_confirming_peer(
        self, message: history.ConfirmationRequest | history.ConfirmationReply
    ) -> bool:
        is_own = message.state == message.state.restrict_to_peer(self.index)
        return self.is_server(message) or (is_own and self.is_registered(message))

    def is_registered_if_measuring(self, message: links.Ping) -> bool:
        return message.payload is None or self.is_registered(message)

    def is_server_if_measured(self, message: links.Pong) -> bool:
        return message.request_id is None or self.is_server(message)

    def is_proposer(self, _: Message) -> bool:
        return self.index in self._layout.iterate_proposers(self._epoch.height)

    def is_cell_voter(self, _: Message) -> bool:
        cell = self._authorizer.get_own_cell(self._layout)
        return cell is not None and self.index in cell.voters

    def is_cell_holder(self, _: Message) -> bool:
        cell = self._authorizer.get_own_cell(self._layout)
        return cell is not None and self.index in cell.rule.members

    def is_cell_leader(self, message: Message) -> bool:
        """An outbound-only voter leads only itself: it reports that it reaches no holder."""
        return self.is_cell_voter(message) and self.is_server(message)

    def is_server_or_cell_voter(self, message: Message) -> bool:
        return self.is_server(message) or self.is_cell_voter(message)

    def is_server_or_named_voter(self, message: reports.InputLost) -> bool:
        if message.is_final:  # any peer can be the reader, and the proposer's poll verifies it
            return (self.is_server if message.batch_cell else self.is_registered)(message)
        return self.index == message.voter or self.is_server(message)

    def is_server_or_voter_of_named_cell(
        self, message: tallying.ClosedSetRequest | tallying.ClosedSetReply
    ) -> bool:
        cell = self._layout.get_cell(self.index)
        return (cell is not None and cell.index == message.cell_index) or self.is_server(message)

    def is_server_or_reporting_voter(self, message: reports.CellReport) -> bool:
        cell = self._layout.get_cell(self.index)
        is_own = cell is not None and [*message.cells] == [cell.index]
        return self.is_server(message) or (is_own and message.level <= MAX_OWN_REQUEST_LEVEL)

    def is_cell_holder_or_own_voter(self, message: dispersal.UploadRequest) -> bool:
        return self.is_cell_voter(message) if message.is_own else self.is_cell_holder(message)

    def is_disperser(self, message: dispersal.StoreFragments) -> bool:
        return self.is_cell_holder(message) or (
            self.is_cell_voter(message)
            and all(item.voter == self.index for item in message.fragments)
        )

    def is_cell_leader_or_named_voter(
        self, message: dispersal.DispersalRequest | dispersal.LeaseRenewal
    ) -> bool:
        is_named = self.index == message.voter and self.is_cell_voter(message)
        return is_named or self.is_cell_leader(message)

    def serves_node(self, message: relay.RelayReply) -> bool:
        nodes = range(self._layout.tree.node_count)
        return message.node in nodes and self._serves(message.node, message)

    def may_send_chunk(self, message: relay.RelayChunk) -> bool:
        """Any server can be asked for chunks. The request's hash covers them."""
        return self.is_server(message) or self.serves_parent_node(message)

    def serves_parent_node(self, message: relay.RelayRequest | relay.RelayChunk) -> bool:
        """A server can also take the place of a child, and so reach its grandchildren."""
        if message.node >= self._layout.tree.node_count:
            return False
        parent = self._layout.tree.get_parent_node(message.node)
        return self._serves(parent, message) or (
            parent != ROOT_NODE and self._serves(self._layout.tree.get_parent_node(parent), message)
        )

    def is_custodian(self, message: tallying.FragmentsRequest | tallying.RestoreRequest) -> bool:
        return self._is_custodian_of(message.voter)

    def is_batch_custodian(self, message: tallying.FragmentBatchRequest) -> bool:
        return all(self._is_custodian_of(voter) for voter, _ in message.votes)

    def is_fragment_source(self, message: tallying.FragmentsReply) -> bool:
        if not message.is_restored:
            is_own_vote = self.index == message.voter and not message.fragments
            return is_own_vote or self.is_server(message)
        # A refusal has no fragments. Its only effect is that the sender is not asked again.
        return all(self._is_custodian_of(item.voter) for item in message.fragments)

    def is_executor(self, message: tallying.TaskResult | tallying.TaskRefusal) -> bool:
        plan = find_tally_plan(self._authorizer.chain, self._epoch, message.batch_checksum)
        if plan is None or not plan.is_valid_edge(message.edge):
            return False
        return self.index in plan.iterate_executors(message.edge.task)

    def is_slice_holder(self, message: tallying.CountIncrement) -> bool:
        plan, edge = self._find_streaming_plan(message.edge), message.edge
        return plan is not None and self.index in plan.iterate_executors(edge.task)

    def is_count_consumer(self, message: tallying.IncrementRequest) -> bool:
        plan = self._find_streaming_plan(message.edge)
        return plan is not None and plan.is_consumer(self.index, message.edge)

    def is_consumer_or_reader(self, message: tallying.TaskRequest) -> bool:
        """A reader gets only complete tallies, of a final round, and with any needed permission."""
        authorizer, edge, permission = self._authorizer, message.edge, message.permission
        plan = find_tally_plan(authorizer.chain, self._epoch, message.batch_checksum)
        if plan is None or not plan.is_valid_edge(edge):
            return False
        if plan.is_final and not (plan.is_needed_by_fold(edge) and permission is None):
            if not authorizer.is_tally_permitted(self._epoch.round_number, permission):
                return False
            if plan.graph.is_complete(edge.task) and authorizer.is_reader(self.index, permission):
                return True
        return plan.is_consumer(self.index, edge)

    def is_keeper_or_reader(self, message: blobs.BlobRequest) -> bool:
        """Two sums can differ by one vote, so only servers get any but a round's last one."""
        authorizer, chain, number = self._authorizer, self._authorizer.chain, message.round_number
        if not chain.first_retained_round <= number <= chain.epoch.round_number:
            return False
        if (stored := chain.find_final_sum(number)) is None:
            return self.is_server(message)
        permission = message.permission
        is_own = authorizer.is_reader(self.index, permission)
        return self.is_registered(message) and (
            message.blob_hash == stored.manifest_hash
            or (is_own and authorizer.is_tally_permitted(number, permission))
            or self.index in get_current_keepers(chain).shares
        )

    def _find_streaming_plan(self, edge: Edge) -> TallyPlan | None:
        plan = find_tally_plan(self._authorizer.chain, self._epoch, None)
        is_valid = plan is not None and plan.is_current and plan.is_valid_edge(edge)
        return plan if is_valid and edge.task.stage == 0 else None

    def _is_custodian_of(self, voter: int) -> bool:
        return self.index == voter or self._custody.is_custodian(self.index, voter)

    def _serves(self, node: int, message: Message) -> bool:
        if node == ROOT_NODE:
            return self.is_proposer(message)
        return self.index in self._layout.iterate_node_candidates(node)


RULES: dict[type[Message], Callable[[Sender, Any], bool]] = {
    # Liveness, results, and the operator's orders.
    links.Ping: Sender.is_registered_if_measuring,
    links.Pong: Sender.is_server_if_measured,
    monitoring.Heartbeat: Sender.is_server_or_node_owner,
    history.HistoryRequest: Sender.is_enrolled,
    history.HistoryPage: Sender.is_enrolled,
    history.Decided: Sender.is_enrolled,
    history.LabelsRequest: Sender.is_enrolled,
    history.LabelsReply: Sender.is_enrolled,
    membership.JoinRequest: Sender.is_enrolled,
    membership.ChangeRequest: Sender.is_server_if_registering,
    history.FreshnessRequest: Sender.is_server_or_starting_peer,
    monitoring.AttendanceRequest: Sender.is_registered,
    membership.RemovalReply: Sender.is_server,
    monitoring.HeartbeatReply: Sender.is_server,
    monitoring.AttendanceReply: Sender.is_proposer,
    monitoring.IncompleteAttendanceReply: Sender.is_proposer,
    monitoring.VersionsRequest: Sender.is_registered,
    monitoring.VersionsReply: Sender.is_proposer,
    history.FreshnessReply: Sender.is_server_or_cell_voter,
    # A vote on its way into the log of its cell.
    dispersal.AdmitRequest: Sender.is_cell_voter,
    dispersal.LeaseRequest: Sender.is_cell_leader,
    dispersal.LeaseRenewal: Sender.is_cell_leader_or_named_voter,
    dispersal.EarlyLeaseRenewal: Sender.is_cell_voter,
    dispersal.Upload: Sender.is_cell_voter,
    dispersal.UploadBase: Sender.is_cell_voter,
    dispersal.UploadPart: Sender.is_cell_voter,
    dispersal.UploadComplete: Sender.is_cell_holder,
    dispersal.PartialVoteRequest: Sender.is_cell_holder,
    dispersal.PartialVoteReply: Sender.is_cell_holder,
    dispersal.LateVoteNotice: Sender.is_cell_leader,
    dispersal.StoreFragments: Sender.is_disperser,
    dispersal.DispersalRequest: Sender.is_cell_leader_or_named_voter,
    dispersal.UploadRequest: Sender.is_cell_holder_or_own_voter,
    dispersal.SlowDelegateNotice: Sender.is_cell_holder,
    dispersal.OffloadedVote: Sender.is_cell_holder,
    dispersal.Receipts: Sender.is_cell_holder,
    cell_log.CellReply: Sender.is_cell_holder,
    dispersal.Admission: Sender.is_cell_leader,
    dispersal.SlotFree: Sender.is_cell_leader,
    dispersal.ReceiptRequest: Sender.is_cell_leader,
    dispersal.CellView: Sender.is_cell_leader,
    cell_log.CellRequest: Sender.is_cell_leader,
    cell_log.CellClosed: Sender.is_cell_leader,
    # The vote of a phone, and the certificates for phones.
    gateway.PhoneAdmitRequest: Sender.is_server,
    gateway.PhoneUpload: Sender.is_server,
    gateway.PhoneUploadRequest: Sender.is_server,
    gateway.PhoneAdmissions: Sender.is_server,
    gateway.SignatureRequest: Sender.is_server,
    gateway.SignatureReply: Sender.is_server,
    gateway.PhoneVectorRequest: Sender.is_server,
    gateway.PhoneVectorReply: Sender.is_server,
    gateway.SigningPhones: Sender.is_server,
    gateway.ForwardedEvidence: Sender.is_server,
    gateway.TunneledMessage: Sender.is_registered,
    gateway.RunningPhones: Sender.is_server,
    gateway.RunningPhonesRequest: Sender.is_server,
    gateway.UploadingPhones: Sender.is_server,
    gateway.IdlePhones: Sender.is_server,
    # The choice of a leader.
    election.PreVoteRequest: Sender.is_server,
    election.PreVoteReply: Sender.is_server,
    election.LeaderNotice: Sender.is_server,
    election.LeaderTransfer: Sender.is_server,
    # Between the cells and the proposer.
    reports.CellReport: Sender.is_server_or_reporting_voter,
    reports.CloseRequest: Sender.is_server,
    reports.RouteRefused: Sender.is_server,
    reports.InputLost: Sender.is_server_or_named_voter,
    reports.VoteCorrupt: Sender.is_server_or_named_voter,
    reports.TallyProgress: Sender.is_server,
    # The decision.
    relay.RelayRequest: Sender.serves_parent_node,
    relay.RelayChunk: Sender.may_send_chunk,
    relay.ChunkRequest: Sender.is_registered,
    relay.RelayReply: Sender.serves_node,
    history.ConfirmationRequest: Sender.is_server_or_confirming_peer,
    history.ConfirmationReply: Sender.is_server_or_confirming_peer,
    # Votes and tallies.
    inventory.SealedMessage: Sender.is_registered,
    inventory.InventoryRequest: Sender.is_server,
    inventory.InventoryReply: Sender.is_server,
    blobs.StoreBlob: Sender.is_server,
    blobs.BlobReceipt: Sender.is_server,
    blobs.BlobRequest: Sender.is_keeper_or_reader,
    blobs.BlobReply: Sender.is_server,
    blobs.BlobInventoryRequest: Sender.is_server,
    blobs.BlobInventoryReply: Sender.is_server,
    blobs.SumReport: Sender.is_server,
    task_files.TaskFileRequest: Sender.is_registered,
    task_files.TaskFilePart: Sender.is_server,
    task_files.TaskFileOffer: Sender.is_server,
    tallying.ClosedSetRequest: Sender.is_server_or_voter_of_named_cell,
    tallying.ClosedSetReply: Sender.is_server_or_voter_of_named_cell,
    tallying.VoteIdsRequest: Sender.is_registered,
    tallying.VoteIdsReply: Sender.is_server,
    tallying.FragmentsRequest: Sender.is_custodian,
    tallying.FragmentsReply: Sender.is_fragment_source,
    tallying.FragmentBatchRequest: Sender.is_batch_custodian,
    tallying.FragmentBatchReply: Sender.is_server,
    tallying.RestoreRequest: Sender.is_custodian,
    tallying.TaskRequest: Sender.is_consumer_or_reader,
    tallying.TaskResult: Sender.is_executor,
    tallying.TaskRefusal: Sender.is_executor,
    tallying.CountIncrement: Sender.is_slice_holder,
    tallying.IncrementRequest: Sender.is_count_consumer,
}
