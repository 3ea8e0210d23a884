"""What the gateways tell phones about a change of the task, and what they take from them."""

import hashlib
from random import Random

import numpy as np
import pytest

from tallynet.protocol.messages.task_files import MAX_PART_BYTES
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation.settings_orders import upload_task
from tallynet.tally.vector import compute_vector_digest
from tallynet.voter_protocol.statements import NO_DIGEST, Confirmation, Task, TaskFile
from tests.gateway.phone import Request
from tests.gateway.simulated import NETWORK_ID, TASK, Fleet, sign_list
from tests.simulation.support import record_order

CONTENT = Random(0).randbytes(MAX_PART_BYTES + 10)
DIGEST = hashlib.sha256(CONTENT).digest()
FILE = TaskFile(Task(30, 11, DIGEST.hex()[:8]), DIGEST, len(CONTENT))


@pytest.fixture
def fleet():
    """The task is announced in round 2, and every server has its file."""
    fleet = Fleet(server_count=4, phone_count=12, straggler_timeout_seconds=1)
    fleet.run_round(1)
    process = fleet.simulation.nodes[0].process
    record_order(fleet.simulation, **upload_task(process, CONTENT, 30, 11))
    stores = [fleet.get_peer(server).task_files.store for server in fleet.servers]
    fleet.wait_until(lambda: all(store.get_size(DIGEST) for store in stores))
    return fleet


def request_part(fleet, file_digest, offset):
    query = {"list": "1", "file": file_digest.hex(), "offset": str(offset)}
    return fleet.send_request(fleet.phones[0], 2, Request("GET /v1/task", query))


def confirm_with_readiness(fleet, phones, round_number):
    def build_request(phone):
        decision_hash = phone.results[round_number].decision_hash
        statement = Confirmation(NETWORK_ID, round_number, phone.index, decision_hash, DIGEST)
        return phone.build_signed_request("confirmation", statement)

    assert {reply.code for reply in fleet.send_with_failover(phones, build_request)} == {"200"}


def get_task_fields(fleet, round_number):
    (result,) = fleet.fetch_results(fleet.phones[:1], round_number)
    return result.task, result.next_task, result.announced_task


def test_gateway_serves_only_a_published_file(fleet):
    content = b""
    while len(content) < len(CONTENT):
        body = request_part(fleet, DIGEST, len(content)).body
        assert (body.transfer.size, body.transfer.offset) == (len(CONTENT), len(content))
        assert 0 < len(body.payload) <= MAX_PART_BYTES
        content += body.payload
    assert content == CONTENT
    assert request_part(fleet, DIGEST, len(CONTENT)).code == "invalid_request"
    assert request_part(fleet, b"short", 0).code == "invalid_request"

    upload_task(fleet.simulation.nodes[2].process, b"not ordered", 1, 2)
    fleet.advance_time(1)
    assert request_part(fleet, hashlib.sha256(b"not ordered").digest(), 0).code == "unknown_task"


def test_request_for_an_unknown_file_gets_the_later_lists():
    """A phone downloads its next task before it gets the state, and an error has no list."""
    fleet = Fleet(server_count=4, phone_count=12)
    fleet.publish_list(sign_list(2, fleet.listed))

    assert request_part(fleet, bytes(32), 0).code == "202"
    assert fleet.phones[0].server_list.sequence == 2


def test_missing_file_does_not_delay_the_other_requests_of_a_phone(fleet, monkeypatch):
    """hang-620. A phone sends a server nothing until its `Retry-After` has ended."""
    monkeypatch.setattr(fleet.get_peer(2).task_files.store, "read_part", lambda *_: None)
    query = {"list": "1", "file": DIGEST.hex()}

    answers = fleet.start_request(2, Request("GET /v1/task", query))
    fleet.wait_until(lambda: answers)

    assert answers[0].retry_after_seconds is None
    assert fleet.read_answer(fleet.phones[0], answers).code == "missing_task_file"


def test_network_switches_once_votes_and_confirmations_report_a_quorum(fleet):
    fleet.run_round(2)
    confirm_with_readiness(fleet, fleet.phones[:9], 2)
    fleet.advance_time(10)
    fleet.run_round(3)
    order = fleet.simulation.chain.keyring.settings.orders[0]
    assert order.reason == "9 of 16 voters are ready; the quorum is 10"

    phone = fleet.phones[9]
    fleet.send_request(phone, 1, fleet.build_vote(phone, 4, ready_file_digest=DIGEST))
    fleet.advance_time(10)
    fleet.run_round(4)

    shipped = TaskFile(TASK, NO_DIGEST, 0)
    assert get_task_fields(fleet, 1) == (TASK, None, None)
    assert get_task_fields(fleet, 2) == get_task_fields(fleet, 3) == (TASK, shipped, FILE)
    assert get_task_fields(fleet, 4) == (TASK, FILE, None)
    assert fleet.send_request(phone, 0, fleet.build_vote(phone, 4)).code == "200"
    assert fleet.send_request(phone, 0, fleet.build_vote(phone, 5, 1)).code == "wrong_task"

    def build_vote(phone):
        vector = np.full(30, phone.index % 11, np.int32)
        vote = Vote(vector, compute_vector_digest(vector))
        fleet.simulation.promises.record_phone_vote(5, phone.index, vote)
        phone.task, phone.labels = FILE.task, {}
        return phone.build_vote(5, vector)

    assert {reply.code for reply in fleet.send_with_failover(fleet.phones, build_vote)} == {"200"}
    assert len(fleet.wait_for_decision(5).counted) == 12
    assert get_task_fields(fleet, 5) == (FILE.task, FILE, None)
