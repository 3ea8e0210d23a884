"""Each message type is handled only from a peer with the right role."""

import pytest
from msgspec.structs import fields, replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.authorization import RULES
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.genesis import Removal
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.messages.frames import MESSAGE_TYPES
from tallynet.protocol.messages.history import FreshnessRequest
from tallynet.protocol.messages.links import Ping, PingPayload, Pong
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.messages.tallying import (
    FragmentsReply,
    FragmentsRequest,
    TaskRequest,
    TaskResult,
)
from tallynet.protocol.placement.task_graph import Edge, Task
from tallynet.protocol.records.confirmations import ConfirmationState
from tallynet.protocol.records.permission import TallyPermission
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    abort_attempt,
    admit_votes,
    deliver_message,
    join_peers,
    read_tally,
    request_checkpoint,
    run_round,
    start_network,
)

SERVER_COUNT, PEER_COUNT = 8, 16

# The receiver is a holder. A message that names a voter, a cell or a task names one of its cell.
ENROLLED = {"unregistered", "other_phone", "phone", "other_holder", "holder"}
REGISTERED = ENROLLED - {"unregistered"}
SERVERS = {"other_holder", "holder"}
CELL = {"phone", "holder"}
HOLDERS = {"holder"}
TYPES_BY_ROLES = [
    (ENROLLED, "Ping Pong HistoryRequest LabelsRequest LabelsReply JoinRequest"),
    (ENROLLED, "Decided HistoryPage"),  # the handshake admits only acceptors
    (SERVERS | {"unregistered"}, "Heartbeat"),  # of node 0
    (REGISTERED, "ChangeRequest FreshnessRequest AttendanceRequest TunneledMessage"),
    (REGISTERED, "VoteIdsRequest VersionsRequest TaskFileRequest"),
    (SERVERS | CELL, "FreshnessReply CellReport ClosedSetRequest ClosedSetReply"),
    (
        SERVERS,
        "HeartbeatReply AttendanceReply VersionsReply CloseRequest RouteRefused"
        " IncompleteAttendanceReply PreVoteRequest PreVoteReply LeaderNotice LeaderTransfer"
        " InputLost VoteCorrupt TallyProgress RelayRequest RelayChunk RelayReply"
        " RemovalReply FragmentsReply FragmentBatchReply TaskRequest IncrementRequest"
        " BlobInventoryRequest BlobInventoryReply SumReport"
        " StoreBlob BlobReceipt BlobRequest BlobReply RunningPhones IdlePhones"
        " RunningPhonesRequest UploadingPhones"
        " ConfirmationRequest ConfirmationReply VoteIdsReply TaskFilePart TaskFileOffer",
    ),
    (
        SERVERS,
        "PhoneAdmitRequest PhoneUploadRequest PhoneUpload PhoneAdmissions"
        " SignatureRequest SignatureReply PhoneVectorRequest PhoneVectorReply SigningPhones"
        " ForwardedEvidence",
    ),
    (REGISTERED, "ChunkRequest SealedMessage"),
    (SERVERS, "InventoryRequest InventoryReply"),
    (CELL, "AdmitRequest Upload UploadBase UploadPart EarlyLeaseRenewal"),
    (
        HOLDERS,
        "StoreFragments DispersalRequest UploadRequest Receipts Admission"
        " LateVoteNotice OffloadedVote PartialVoteRequest PartialVoteReply UploadComplete"
        " SlowDelegateNotice CellRequest CellClosed CellReply"
        " LeaseRequest LeaseRenewal ReceiptRequest CellView SlotFree TaskRefusal CountIncrement"
        " FragmentsRequest FragmentBatchRequest RestoreRequest TaskResult",
    ),
]
EXPECTED_ROLES = {name: roles for roles, names in TYPES_BY_ROLES for name in names.split()}
# Field values that change the roles of a type.
VARIANTS = [
    (Ping, {"payload": PingPayload(1, b"")}, REGISTERED),
    (Pong, {"request_id": 1}, SERVERS),
    (FreshnessRequest, {"level": 2}, SERVERS),
    (FreshnessRequest, {"incarnations": ((0, 1),)}, SERVERS),
    (FreshnessRequest, {"peers": PeerSet.from_indices([0])}, SERVERS),
    (CellReport, {"level": 2}, SERVERS),
    (FragmentsReply, {"is_restored": True}, HOLDERS),
]


def start_two_cells(**settings):
    members = [
        build_member(index, accepts_inbound=index < SERVER_COUNT) for index in range(PEER_COUNT)
    ]
    return start_network(members, FIXED_RATES, holders_per_cell=4, **settings)


def find_roles(simulation):
    """Return the receiver, and a peer for each role."""
    cell, other_cell = simulation.chain.epoch.layout.cells
    return cell.holders[0], {
        "unregistered": 99,
        "other_phone": other_cell.other_voters[0],
        "phone": cell.other_voters[0],
        "other_holder": other_cell.holders[0],
        "holder": cell.holders[1],
    }


def build_edge(epoch, stage):
    return Edge(task := Task(stage, 0, 0), *epoch.graph.get_range(task))


def build_message(message_type, epoch):
    """Only the fields that can decide about a role have values."""
    voter = epoch.layout.cells[0].other_voters[1]
    fragment = Fragment(voter, bytes(8), 0, b"")
    values = {"height": epoch.height, "subject_height": epoch.height, "cell_index": 0, "node": 0}
    values |= {"round_number": epoch.round_number}
    values |= {"voter": voter, "fragments": [fragment], "votes": [fragment[:2]]}
    values |= {"decision_hash": epoch.previous_hash}
    values |= {"reachable": NO_PEERS, "state": ConfirmationState(PeerSet.from_indices([voter]))}
    values |= {"edge": build_edge(epoch, 0), "cells": PeerSet.from_indices([0])}
    names = [field.name for field in fields(message_type) if field.required or field.name in values]
    return message_type(**{name: values.get(name) for name in names})


def list_replies(simulation, sender, receiver, request, reply_type):
    replies = []

    def record_replies(process, destination, frame):
        if (process.index, destination) == (receiver, sender):
            replies.extend(message for message in frame if type(message) is reply_type)

    simulation.hooks.on_send.append(record_replies)
    deliver_message(simulation, sender, receiver, request)
    simulation.scheduler.advance_time(5)
    simulation.hooks.on_send.remove(record_replies)
    return replies


@pytest.fixture(scope="module")
def idle_network():
    return start_two_cells()


def test_every_message_type_has_a_rule():
    assert set(RULES) == set(MESSAGE_TYPES)
    assert set(EXPECTED_ROLES) == {message_type.__name__ for message_type in MESSAGE_TYPES}


@pytest.mark.parametrize(
    ("message_type", "values", "expected_roles"),
    [*((item, {}, EXPECTED_ROLES.get(item.__name__)) for item in MESSAGE_TYPES), *VARIANTS],
)
def test_message_from_a_wrong_role_is_refused(idle_network, message_type, values, expected_roles):
    receiver, senders = find_roles(idle_network)
    peer = idle_network.nodes[receiver].process.peer
    message = replace(build_message(message_type, idle_network.chain.epoch), **values)
    roles = {role for role in senders if peer._authorizer.is_authorized(senders[role], message)}
    assert roles == expected_roles

    for role in ENROLLED - roles:  # a handler would fail on the fields that have no value
        refusal_count = peer.marks[Mark.MESSAGE_REFUSED]
        peer.handle_message(senders[role], peer.tag_message(message), peer._clock.now)
        assert peer.marks[Mark.MESSAGE_REFUSED] == refusal_count + 1
        assert not peer.collect_effects().messages


@pytest.mark.parametrize("state", ["open", "aborted", "checkpointed", "final"])
def test_only_holders_of_its_cell_get_the_fragments_of_a_vote(state):
    simulation = start_two_cells()
    (receiver, senders), epoch = find_roles(simulation), simulation.chain.epoch
    voter = epoch.layout.cells[0].other_voters[1]
    admit_votes(simulation, [voter])
    if state == "aborted":
        abort_attempt(simulation, receiver)
        simulation.wait_for_catch_up(range(PEER_COUNT), 90)
    elif state == "checkpointed":
        request_checkpoint(simulation, receiver)
        simulation.wait_for_catch_up(range(PEER_COUNT), 90)
    elif state == "final":
        run_round(simulation, range(PEER_COUNT))
    current = simulation.chain.epoch
    assert (current.height > epoch.height) == (state != "open")
    request = FragmentsRequest(current.height, epoch.height, voter, bytes(8))

    served = {
        sender
        for sender in set(range(PEER_COUNT)) - {receiver}
        if list_replies(simulation, sender, receiver, request, FragmentsReply)
    }

    expected = {voter, *epoch.layout.cells[0].holders} - {receiver}
    assert served == expected and senders["phone"] not in served


@pytest.mark.parametrize("minimum_label_votes", [1, 3])
def test_phone_gets_only_a_complete_tally_and_only_with_any_needed_permission(minimum_label_votes):
    simulation = start_two_cells(minimum_label_votes=minimum_label_votes)
    epoch, reader = simulation.chain.epoch, find_roles(simulation)[1]["phone"]
    run_round(simulation, range(PEER_COUNT))
    partial_edge, complete_edge = build_edge(epoch, 0), build_edge(epoch, 1)
    job_ids = iter(range(1, 100))

    def is_served(edge, permission):
        executor = next(epoch.graph.iterate_executors(edge.task, epoch.height))
        heights = (epoch.height + 1, epoch.height)
        request = TaskRequest(*heights, edge, NO_PEERS, next(job_ids), True, permission)
        return bool(list_replies(simulation, reader, executor, request, TaskResult))

    permission = simulation.sign_change(TallyPermission(1, reader))
    assert is_served(complete_edge, permission)
    assert not is_served(partial_edge, permission) and not is_served(partial_edge, None)
    assert is_served(complete_edge, None) == (minimum_label_votes == 1)
    if minimum_label_votes > 1:
        others = [simulation.sign_change(TallyPermission(*item)) for item in [(2, reader), (1, 0)]]
        assert not any(
            is_served(complete_edge, item) for item in [TallyPermission(1, reader), *others]
        )


def test_server_gets_no_part_of_a_tally_without_the_permission():
    """Until the tally is stored, its fold may need the counts of single cells to be merged."""
    simulation = start_two_cells(minimum_label_votes=3)
    epoch, (receiver, senders) = simulation.chain.epoch, find_roles(simulation)
    run_round(simulation, range(PEER_COUNT))
    request = TaskRequest(epoch.height + 1, epoch.height, build_edge(epoch, 1), NO_PEERS, 1, True)

    assert not list_replies(simulation, senders["other_holder"], receiver, request, TaskResult)


def test_server_gets_no_count_of_a_cell_without_the_permission_once_the_tally_is_stored():
    simulation = start_two_cells(minimum_label_votes=3)
    epoch, (receiver, senders) = simulation.chain.epoch, find_roles(simulation)
    run_round(simulation, range(PEER_COUNT))

    def is_served():
        height, edge = simulation.chain.epoch.height, build_edge(epoch, 0)
        request = TaskRequest(height, epoch.height, edge, NO_PEERS, 1, True)
        return list_replies(simulation, senders["other_holder"], receiver, request, TaskResult)

    assert is_served()  # for its fold
    simulation.wait_until(lambda: simulation.chain.decisions[-1].stored, 90, "the stored sum")
    simulation.wait_for_catch_up(range(PEER_COUNT), 90)

    assert not is_served()


@pytest.mark.usefixtures("unrecorded_sums")
def test_reader_of_a_tally_counts_no_vote_after_the_holders_are_replaced():
    members = [build_member(index, accepts_inbound=index < 3) for index in range(8)]
    simulation = start_network(members, FIXED_RATES)
    run_round(simulation, range(3, 8))
    join_peers(simulation, 3)
    simulation.stop_peers(range(3))  # the voters keep the only copies
    process = simulation.nodes[8].process
    removals = [simulation.sign_change(Removal(peer, is_loss_confirmed=True)) for peer in range(3)]
    process.call_peer(process.peer.requests.submit_removals, removals)
    process.request_flush()
    simulation.wait_until(lambda: len(simulation.chain.epoch.registry.removed) == 3, 600, "removal")
    simulation.wait_for_catch_up(range(3, 11), 90)
    received_types = set()
    simulation.hooks.on_receive.append(
        lambda process, _, frame: received_types.update(map(type, frame * (process.index == 7)))
    )

    read_tally(simulation, 7, 1)

    assert TaskResult in received_types and FragmentsReply not in received_types
