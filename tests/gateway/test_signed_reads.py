"""Results, labels and task files are only for enrolled phones, if the network says so."""

import hashlib

import msgspec
import pytest
from msgspec.structs import replace

from tallynet.cluster.key_orders import append_order
from tallynet.cluster.signer import open_signer
from tallynet.protocol.chain.duplicate_indices import read_duplicate_indices
from tallynet.protocol.genesis import Removal, Settings
from tallynet.protocol.records.settings_history import (
    OrderRefusedError,
    apply_changes,
    build_settings_order,
)
from tallynet.simulation.server_lists import derive_simulated_key
from tallynet.simulation.settings_orders import upload_task
from tallynet.voter_protocol.statements import Ticket
from tests.cluster.support import HANG_TIMEOUT_SECONDS, run_command, submit_votes
from tests.gateway import processes
from tests.gateway.phone import Request
from tests.gateway.simulated import NETWORK_ID, Fleet, build_phone_member, sign_list
from tests.simulation.support import record_order, run_round, start_fleet

ORDER = {"requires_signed_reads": True}


@pytest.fixture
def fleet():
    fleet = Fleet(4, 12, requires_signed_reads=True, expire_after_rounds=1)
    fleet.run_round(1)
    return fleet


def read_state(fleet, phone, **changes):
    request = phone.build_state_request(0)
    return fleet.send_request(phone, 1, request._replace(query=request.query | changes))


def test_outsider_reads_neither_results_nor_task_files(fleet):
    record_order(fleet.simulation, **upload_task(fleet.simulation.nodes[0].process, b"task", 9, 5))
    phone, outsider = fleet.phones[0], fleet.create_phone(100)
    impostor = fleet.create_phone(phone.index)
    impostor.key = derive_simulated_key(100)
    expected_codes = {
        "": "signature_required",
        "Bearer a": "invalid_request",
        "Tallynet \N{SNOWMAN}": "invalid_request",
        "Tallynet AAAA": "invalid_request",
        outsider.build_authorization(): "not_registered",
        impostor.build_authorization(): "invalid_signature",
        phone.build_authorization(network_id=bytes(32)): "wrong_network",
        phone.build_authorization(): "200",
    }
    for header, expected_code in expected_codes.items():
        query = {"list": "1", "file": hashlib.sha256(b"task").hexdigest(), "authorization": header}
        for route in ("GET /v1/state", "GET /v1/task"):
            assert fleet.send_request(phone, 0, Request(route, query)).code == expected_code
    assert fleet.get_peer(0).gateway.routes.get_state_version() == 0


def test_valid_ticket_reads_before_its_registration(fleet):
    phone, thief, ticket = fleet.create_phone(100), fleet.create_phone(100), fleet.build_ticket(100)
    thief.key = derive_simulated_key(101)
    phone.ticket = thief.ticket = ticket.encode_record()

    assert read_state(fleet, phone).statement.round_number == 1
    assert read_state(fleet, thief).code == "invalid_signature"
    thief.ticket = replace(ticket, public_key=thief.key.public_key).encode_record()
    assert read_state(fleet, thief).code == "not_registered"
    phone.index = 102
    assert read_state(fleet, phone).code == "not_registered"


def test_read_with_a_second_ticket_of_an_index_records_the_duplicate(fleet):
    """recovery-31."""
    index, key = fleet.phones[0].index, derive_simulated_key(100)
    member = replace(build_phone_member(100), index=index, public_key=bytes(32))
    second, disk = fleet.create_phone(index), fleet.get_peer(1).gateway.routes._disk

    def read_with_ticket(member, signing_key):
        ticket = Ticket(NETWORK_ID, index, key.public_key, msgspec.msgpack.encode(member))
        second.ticket, second.key = ticket.encode_record(), signing_key
        return read_state(fleet, second).code, list(read_duplicate_indices(disk))

    authorized = fleet.simulation.sign_change(member)
    assert read_with_ticket(member, key) == ("invalid_signature", [])
    assert read_with_ticket(authorized, derive_simulated_key(101)) == ("invalid_signature", [])
    assert read_with_ticket(authorized, key) == ("other_key", [index])


def test_expired_phone_reads_and_removed_one_does_not(fleet):
    expired, removed, *others = fleet.phones
    process = fleet.simulation.nodes[1].process
    removal = fleet.simulation.sign_change(Removal(removed.index))
    process.add_event("removal", process.peer.requests.submit_removals, [removal])
    fleet.wait_until(lambda: removed.index in process.peer.registry.removed)
    for round_number in range(2, 6):
        fleet.run_round(round_number, others)
    assert expired.index not in process.peer.registry.members

    assert read_state(fleet, expired).statement.round_number == 1
    assert read_state(fleet, removed).code == "revoked"


def test_lists_are_public_and_a_new_one_voids_earlier_signatures(fleet):
    phone, outsider = fleet.phones[0], fleet.create_phone(100)
    old_header = phone.build_authorization()
    fleet.publish_list(sign_list(2, fleet.servers))

    for reader, header in ((outsider, ""), (phone, old_header)):
        reply = read_state(fleet, reader, authorization=header)
        assert (reply.code, reader.server_list.sequence) == ("202", 2)
        assert reply.body.repeat is not None and reply.body.status is reply.body.signed is None
    assert read_state(fleet, phone, authorization=old_header).code == "invalid_request"
    assert read_state(fleet, phone).statement.round_number == 1


def test_order_needs_a_quorum_of_phones_that_sign():
    def find_refusal():
        return fleet.get_peer(0).gateway.access.explain_order_refusal()

    def run_round_with_signers(round_number, signer_count):
        for phone in fleet.phones[:signer_count]:
            fleet.send_request(phone, phone.index % 4, phone.build_state_request(0))
        fleet.run_round(round_number)

    fleet = Fleet(4, 12)
    for phone in fleet.phones:
        phone.signs_reads = False
    assert "no round is final" in find_refusal()
    for phone in fleet.phones[:9]:
        phone.signs_reads = True
    run_round_with_signers(1, 9)
    assert "9 of 16 peers have voted; the quorum is 10" in find_refusal()
    fleet.phones[9].signs_reads = True
    run_round_with_signers(2, 10)
    assert find_refusal() == ""

    record_order(fleet.simulation, **ORDER)
    assert read_state(fleet, fleet.phones[-1]).code == "200"
    fleet.run_round(3)
    assert read_state(fleet, fleet.phones[-1]).code == "signature_required"


def test_order_needs_cluster_version_8_and_the_upgrade_does_not_imply_it():
    with pytest.raises(OrderRefusedError, match="cluster upgrade"):
        apply_changes(Settings(cluster_version=7), ORDER)
    assert not apply_changes(
        Settings(cluster_version=7), {"cluster_version": 8}
    ).requires_signed_reads


def test_running_phones_sign_their_reads():
    simulation, servers, phones = start_fleet(4, 8, requires_signed_reads=True)
    for _ in range(2):
        assert set(run_round(simulation, [*servers, *phones]).counted) == {*servers, *phones}


def test_new_network_requires_signed_reads_until_an_order(tmp_path):
    with processes.create_network(tmp_path, server_count=3, phone_count=6) as network:
        network.start_servers(network.servers)
        phone = network.phones[0]

        def read_unsigned(_):
            return phone.build_state_request(0, is_signed=False)

        assert processes.send_with_failover(phone, lambda p: p.build_state_request(0)).code == "200"
        assert processes.send_with_failover(phone, read_unsigned).code == "signature_required"
        run_command("settings", "set", tmp_path, network.get_path(0), "--unsigned-reads")
        processes.submit_phone_votes(network.phones, 1)
        submit_votes(network.clients, 1)
        processes.send_with_failover(phone, read_unsigned, lambda reply: reply.code == "200")


def test_command_refuses_the_order_until_the_phones_sign(tmp_path):
    with processes.create_network(tmp_path, 3, 6, requires_signed_reads=False) as network:
        network.start_servers(network.servers)
        command = ("settings", "set", tmp_path, network.get_path(0), "--signed-reads")
        for round_number in (1, 2):
            for phone in network.phones:
                phone.signs_reads = round_number == 2
                processes.send_request(
                    phone, phone.server_list.servers[0], phone.build_state_request(0)
                )
            processes.submit_phone_votes(network.phones, round_number)
            submit_votes(network.clients, round_number)
            processes.finish_round(network.phones, round_number, range(9))
            network.clients[0].get_labels(round_number, HANG_TIMEOUT_SECONDS)
            if round_number == 1:
                assert "3 of 9 peers have voted" in run_command(*command, exit_code=1)

        assert "is recorded" in run_command(*command)


def test_order_of_an_interrupted_command_is_checked_with_the_next_one(tmp_path):
    """recovery-37."""
    with processes.create_network(tmp_path, 1, 2, requires_signed_reads=False) as network:
        network.start_servers(network.servers)
        with open_signer(tmp_path, network.clients[0]) as signer:
            append_order(signer, build_settings_order(ORDER))
        publication = ("gateway", "publish", tmp_path, network.get_path(0))

        assert "no round is final" in " ".join(run_command(*publication, exit_code=1).split())
        assert network.clients[0].get_status().key_sequence == 0

        run_command("settings", "set", tmp_path, network.get_path(0), "--signed-reads", exit_code=1)
        run_command(*publication)
        assert not network.clients[0].get_settings().orders


def test_ticket_of_another_network_id_permits_no_read(fleet):
    phone = fleet.create_phone(100)
    phone.ticket = replace(fleet.build_ticket(100), network_id=bytes(32)).encode_record()

    assert read_state(fleet, phone).code == "not_registered"
