"""A refusal is prompt and true, and neither it nor an unauthorized request changes anything."""

import hashlib
import math

from msgspec.structs import replace

from tallynet.protocol.genesis import Removal
from tallynet.simulation.server_lists import derive_simulated_key
from tallynet.simulation.settings_orders import upload_task
from tallynet.voter_protocol.bodies import MAX_ENVELOPE_BYTES
from tallynet.voter_protocol.codec import compute_max_payload_size
from tallynet.voter_protocol.statements import Confirmation, Presence, Task
from tests.gateway.simulated import (
    NETWORK_ID,
    TASK,
    Fleet,
    build_phone_member,
    sign_certificate,
    sign_list,
)
from tests.simulation.support import record_order

TASK_CONTENT = b"another task"
TASK_DIGEST = hashlib.sha256(TASK_CONTENT).digest()


def announce_task(fleet, probe_count):
    process = fleet.simulation.nodes[0].process
    record_order(fleet.simulation, **upload_task(process, TASK_CONTENT, probe_count, 5))
    stores = [fleet.get_peer(server).task_files.store for server in fleet.servers]
    fleet.wait_until(lambda: all(store.get_size(TASK_DIGEST) for store in stores))


def build_ready_confirmation(phone, decision_hash):
    statement = Confirmation(NETWORK_ID, 1, phone.index, decision_hash, TASK_DIGEST)
    return phone.build_signed_request("confirmation", statement)


def test_gateway_with_a_stalled_write_refuses_waiting_and_new_requests():
    fleet = Fleet(server_count=7, phone_count=20)
    fleet.run_round(1)
    phone, node = fleet.phones[0], fleet.simulation.nodes[6]
    node.disk_stall_end_time = math.inf
    fleet.submit_votes(fleet.phones[1:3], 2, servers=[0])
    presence = phone.build_signed_request(
        "presence", Presence(NETWORK_ID, phone.index, 2, bytes(32))
    )
    held = fleet.start_request(
        6, presence._replace(query={"list": "1", "after": "1", "attempt": "1"})
    )
    fleet.run_round(2, servers=range(6))
    fleet.advance_time(30)

    new_phone = fleet.create_phone(100)
    requests = [
        phone.build_state_request(0),
        phone.build_state_request(2),
        fleet.build_vote(phone, 2),
        new_phone.build_signed_request("enrollment", fleet.build_ticket(100)),
    ]
    assert fleet.read_answer(phone, held).code == "unavailable"
    assert [fleet.send_request(phone, 6, item).code for item in requests] == ["unavailable"] * 4

    node.disk_stall_end_time = 0
    fleet.run_round(3, servers=[6])


def test_refused_requests_report_no_readiness():
    fleet = Fleet(server_count=4, phone_count=12)
    fleet.run_round(1)
    announce_task(fleet, 30)
    phone = fleet.phones[0]
    requests = [
        build_ready_confirmation(phone, bytes(32)),
        fleet.build_vote(phone, 2, vote_digest=bytes(32), ready_file_digest=TASK_DIGEST),
    ]

    codes = [fleet.send_request(phone, 0, request).code for request in requests]

    assert codes == ["other_result", "invalid_request"]
    assert not fleet.get_peer(0).task_files.readiness.build_evidence().voters


def test_body_limit_covers_announced_and_past_tasks():
    def compute_body_size(task):
        return compute_max_payload_size(task) + MAX_ENVELOPE_BYTES

    fleet = Fleet(server_count=4, phone_count=12, straggler_timeout_seconds=1)
    fleet.run_round(1)
    gateway = fleet.get_peer(0).gateway
    announce_task(fleet, 1)
    fleet.send_with_failover(
        fleet.phones, lambda phone: build_ready_confirmation(phone, phone.results[1].decision_hash)
    )
    fleet.advance_time(10)
    fleet.run_round(2)
    assert fleet.get_peer(0).settings.probe_count == 1
    assert gateway.compute_max_body_size() == compute_body_size(TASK)

    record_order(fleet.simulation, **upload_task(fleet.simulation.nodes[0].process, b"x", 900, 5))
    fleet.advance_time(2)
    assert gateway.compute_max_body_size() == compute_body_size(Task(900, 5, ""))


def test_each_freshness_request_gets_its_own_nonce():
    fleet = Fleet(server_count=4, phone_count=12)
    phone, nonces = fleet.phones[0], [bytes([1]) * 32, bytes([2]) * 32]
    requests = [
        phone.build_signed_request("presence", Presence(NETWORK_ID, phone.index, 0, nonce))
        for nonce in nonces
    ]

    replies = fleet.send_requests([(phone, 0, request) for request in requests])

    assert [reply.statement.nonce for reply in replies] == nonces


def test_phone_of_an_unknown_enrollment_key_delays_no_other_enrollment():
    fleet = Fleet(server_count=4, phone_count=12)
    member = replace(build_phone_member(99), signing_key=b"", signature=bytes(64))
    for server in fleet.servers:
        process = fleet.simulation.nodes[server].process
        signing_key = derive_simulated_key(99).public_key
        process.add_event("key", process.peer.requests.submit_signing_key, member, signing_key)
    phone = fleet.create_phone(100)

    fleet.send_request(phone, 1, phone.build_signed_request("enrollment", fleet.build_ticket(100)))

    fleet.wait_until(lambda: 100 in fleet.get_peer(1).registry.members)
    assert 99 not in fleet.get_peer(1).registry.members


def test_evidence_needs_a_signer_that_is_not_removed():
    fleet = Fleet(server_count=7, phone_count=20, listed=[4, 5, 6])
    fleet.run_round(1)
    phone, process = fleet.phones[0], fleet.simulation.nodes[0].process
    other = replace(phone.results[1], decision_hash=bytes(32))
    fleet.publish_list(sign_list(2, [0, 1, 2]))
    removals = [fleet.simulation.sign_change(Removal(index)) for index in (5, 6)]
    process.add_event("removals", process.peer.requests.submit_removals, removals)
    fleet.wait_until(lambda: len(process.peer.registry.removed) == 2, 600)
    fleet.advance_time(5)

    def show_evidence(signers):
        request = phone.build_confirmation(1, evidence=sign_certificate(other, signers))
        fleet.send_request(phone, 0, request)
        return process.peer.gateway.signer.explain_refusal()

    assert show_evidence([5, 6]) == ""
    assert "another result of round 1" in show_evidence([4, 5])
