"""A vector that the servers have denied having is not stored afterwards."""

import pytest

from tallynet.protocol.chain.history import History
from tallynet.protocol.messages.dispersal import StoreFragments
from tallynet.protocol.messages.gateway import PhoneUpload
from tallynet.protocol.roles.gateway import vector_search
from tallynet.protocol.services.dispersal.vote_quota import MAX_VECTORS_PER_VOTER
from tallynet.tally.vector import compute_vector_digest
from tallynet.voter_protocol.statements import Inquiry
from tests.gateway.simulated import NETWORK_ID, Fleet, generate_vector, sign_list
from tests.simulation.support import (
    abort_attempt,
    count_sent_messages,
    deliver_message,
    request_checkpoint,
    start_peers,
)


def build_inquiry(phone, variant=0):
    vote_id = compute_vector_digest(generate_vector(1, phone.index, variant))[:20]
    return phone.build_signed_request("inquiry", Inquiry(NETWORK_ID, 1, phone.index, vote_id))


def add_attempt(request, attempt):
    return request._replace(query=request.query | {"attempt": str(attempt)})


def test_delegate_ignores_an_upload_that_arrives_after_its_denial():
    fleet = Fleet(server_count=9, phone_count=18, holders_per_cell=3)
    simulation, phone, delayed = fleet.simulation, fleet.phones[0], []
    holders = simulation.chain.epoch.layout.get_cell(phone.index).holders
    gateway = min(set(fleet.servers) - set(holders))

    def delay_uploads(_, delegate, frame):
        delayed.extend((delegate, item) for item in frame if type(item) is PhoneUpload)
        frame[:] = [item for item in frame if type(item) is not PhoneUpload]

    simulation.hooks.on_send.insert(0, delay_uploads)
    assert fleet.send_request(phone, gateway, fleet.build_vote(phone, 1)).code == "unavailable"
    delegate, upload = delayed[0]
    inquiry = Inquiry(NETWORK_ID, 1, phone.index, upload.vote_id)
    request = phone.build_signed_request("inquiry", inquiry)
    assert fleet.send_request(phone, gateway, request).code == "200"
    counts = count_sent_messages(simulation)

    deliver_message(simulation, gateway, delegate, upload)
    fleet.advance_time(10)

    assert not counts[StoreFragments]


def test_servers_remember_a_bounded_number_of_denials_for_each_phone():
    fleet = Fleet(server_count=4, phone_count=12)

    def send_inquiry(phone, number):
        inquiry = Inquiry(NETWORK_ID, 1, phone.index, number.to_bytes(20))
        return fleet.send_request(phone, 0, phone.build_signed_request("inquiry", inquiry)).code

    codes = [send_inquiry(fleet.phones[0], i + 1) for i in range(MAX_VECTORS_PER_VOTER + 2)]

    assert codes == ["200"] * MAX_VECTORS_PER_VOTER + ["202"] * 2
    assert send_inquiry(fleet.phones[0], 1) == send_inquiry(fleet.phones[1], 1) == "200"


def test_inquiry_does_not_deny_a_vector_that_is_in_the_stored_sum():
    fleet = Fleet(server_count=4, phone_count=12)
    phone = fleet.phones[0]
    fleet.submit_votes([phone], 1)
    for _ in range(2):
        fleet.import_phones(1)
        fleet.advance_time(40)
    assert phone.index in fleet.simulation.chain.epoch.ledger.summed_voters

    assert [fleet.send_request(phone, i, build_inquiry(phone)).code for i in range(4)] == [
        "202"
    ] * 4
    assert fleet.send_request(phone, 0, build_inquiry(phone, variant=1)).code == "200"


@pytest.mark.parametrize("event", ["none", "checkpoint", "restart", "abort"])
def test_denied_vector_is_refused_for_the_rest_of_the_round(event):
    fleet = Fleet(server_count=4, phone_count=12)
    simulation, phone = fleet.simulation, fleet.phones[0]
    delayed_request = fleet.build_vote(phone, 1)
    assert fleet.send_request(phone, 0, build_inquiry(phone)).code == "200"
    if event == "restart":
        simulation.stop_peers(fleet.servers)
        start_peers(simulation, fleet.servers)
    elif event != "none":
        (abort_attempt if event == "abort" else request_checkpoint)(simulation)
    fleet.advance_time(15)

    for request in (delayed_request, add_attempt(delayed_request, 1)):
        codes = [fleet.send_request(phone, server, request).code for server in fleet.servers]
        assert codes == ["vector_denied"] * 4
    assert phone.index not in fleet.run_round(1, fleet.phones[1:]).counted


def test_denied_vector_is_admitted_if_it_is_sent_in_a_later_attempt():
    fleet = Fleet(server_count=4, phone_count=12)
    phone = fleet.phones[0]
    assert fleet.send_request(phone, 0, build_inquiry(phone)).code == "200"
    abort_attempt(fleet.simulation)
    fleet.advance_time(5)

    reply = fleet.send_request(phone, 1, add_attempt(fleet.build_vote(phone, 1), 2))

    assert reply.statement.attempt == 2


def test_denied_vector_gets_the_receipt_of_the_admitted_one():
    fleet = Fleet(server_count=4, phone_count=12)
    phone = fleet.phones[0]
    (receipt,) = fleet.submit_votes([phone], 1)
    assert fleet.send_request(phone, 0, build_inquiry(phone, variant=1)).code == "200"

    assert fleet.send_request(phone, 1, fleet.build_vote(phone, 1, variant=1)).statement == receipt


@pytest.mark.parametrize("names_attempt", [True, False])
def test_gateway_that_no_inquiry_has_asked_refuses_a_delayed_request(names_attempt):
    """A phone of 0.3.0 names no attempt."""
    fleet = Fleet(server_count=9, phone_count=18, holders_per_cell=3)
    phone = fleet.phones[0]
    holders = sorted(fleet.simulation.chain.epoch.layout.get_cell(phone.index).holders)
    fleet.publish_list(sign_list(2, holders))
    gateway = min(set(fleet.servers) - set(holders))
    delayed_request = fleet.build_vote(phone, 1)
    if names_attempt:
        delayed_request = add_attempt(delayed_request, 1)
    assert fleet.send_request(phone, holders[0], build_inquiry(phone)).code == "200"

    assert fleet.send_request(phone, gateway, delayed_request).code == "vector_denied"
    abort_attempt(fleet.simulation)
    fleet.advance_time(5)
    counts = count_sent_messages(fleet.simulation)
    assert fleet.send_request(phone, gateway, delayed_request).code != "200"
    assert not counts[StoreFragments]


def test_gateway_that_was_listed_after_an_inquiry_refuses_a_delayed_request_without_an_attempt():
    fleet = Fleet(server_count=9, phone_count=18, holders_per_cell=3)
    phone = fleet.phones[0]
    holders = sorted(fleet.simulation.chain.epoch.layout.get_cell(phone.index).holders)
    fleet.publish_list(sign_list(2, holders))
    gateway = min(set(fleet.servers) - set(holders))
    assert fleet.send_request(phone, holders[0], build_inquiry(phone)).code == "200"
    delayed_request = fleet.build_vote(phone, 1)
    fleet.publish_list(sign_list(3, fleet.servers))
    abort_attempt(fleet.simulation)
    fleet.advance_time(5)

    assert fleet.send_request(phone, gateway, delayed_request).code == "unavailable"
    other = fleet.phones[1]
    assert fleet.send_request(other, gateway, other.build_state_request(0)).code == "200"
    assert fleet.send_request(other, gateway, fleet.build_vote(other, 1)).code == "200"


def test_inquiry_builds_no_epoch_of_an_unsummed_height(monkeypatch):
    fleet = Fleet(server_count=4, phone_count=12)
    phone, heights, load_epoch = fleet.phones[0], [], History.load_epoch
    for _ in range(6):
        abort_attempt(fleet.simulation)
    fleet.advance_time(60)
    assert len(fleet.simulation.chain.epoch.ledger.needed_heights) > 3
    assert fleet.send_request(phone, 0, build_inquiry(phone)).code == "200"
    monkeypatch.setattr(
        History,
        "load_epoch",
        lambda self, height: heights.append(height) or load_epoch(self, height),
    )

    assert fleet.send_request(phone, 0, build_inquiry(phone, variant=1)).code == "200"
    assert not heights


def test_inquiries_in_progress_are_bounded(monkeypatch):
    monkeypatch.setattr(vector_search, "MAX_WAITING_COUNT", 2, raising=False)
    fleet = Fleet(server_count=4, phone_count=12)

    replies = fleet.send_requests([(phone, 0, build_inquiry(phone)) for phone in fleet.phones[:3]])

    assert [reply.code for reply in replies] == ["200", "200", "overloaded"]
