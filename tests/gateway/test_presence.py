"""For how long a presence, or an upload in progress, keeps a round waiting for its phone."""

import pytest
from msgspec.structs import replace

from tallynet.protocol.roles.gateway.presence import UPLOAD_NOTICE_ROUTE, PhonePresence
from tallynet.protocol.roles.gateway.routes import ROUTES
from tallynet.voter_protocol.bodies import decode_body, encode_body
from tallynet.voter_protocol.statements import NO_DIGEST, Presence
from tests.gateway.simulated import NETWORK_ID, Fleet
from tests.simulation.support import admit_votes, submit_votes
from tests.simulation.support import start_fleet as start_running_fleet

GATEWAY = 2


def start_fleet(phone_count=20, **settings):
    fleet = Fleet(phone_count=phone_count, **settings)
    fleet.advance_time(20)  # a new gateway reports all phones as running
    return fleet


def send_presence(fleet, phone, voted_round=0):
    presence = Presence(NETWORK_ID, phone.index, voted_round, NO_DIGEST)
    request = phone.build_signed_request("presence", presence)
    assert fleet.send_request(phone, GATEWAY, request).code == "200"


def mark_as_running(request):
    return request._replace(body=encode_body(replace(decode_body(request.body), running=b"")))


def send_upload_notice(fleet, phone, is_running=False):
    request = fleet.build_vote(phone, 1)
    request = mark_as_running(request) if is_running else request
    fleet.start_request(
        GATEWAY, request._replace(route=UPLOAD_NOTICE_ROUTE, body=request.body[:-3])
    )


def test_presence_that_is_not_held_lasts_ten_seconds():
    fleet = start_fleet(straggler_timeout_seconds=120)
    phone, *others = fleet.phones
    send_presence(fleet, phone)
    fleet.submit_votes(others, 1)
    for server in fleet.servers:
        fleet.simulation.clients[server].submit_vote(1)
    for _ in range(4):
        send_presence(fleet, phone)
        fleet.advance_time(9)

    assert fleet.simulation.last_final_round == 0
    fleet.simulation.wait_for_round(1, 4)


@pytest.mark.parametrize("is_in_parts", [False, True])
@pytest.mark.parametrize(("start_seconds", "upload_seconds"), [(0, 20), (24, 24)])
def test_round_waits_for_an_upload_that_advances(start_seconds, upload_seconds, is_in_parts):
    """The upload leaves no bandwidth for a presence."""
    fleet = start_fleet()
    phone, *others = fleet.phones
    send_presence(fleet, phone)
    for server in fleet.servers:
        fleet.simulation.clients[server].submit_vote(1)
    fleet.submit_votes(others, 1)
    for _ in range(start_seconds // 4):
        send_presence(fleet, phone)
        fleet.advance_time(4)
    for offset in range(upload_seconds // 4):
        if is_in_parts:
            part = fleet.build_vote(phone, 1, start=offset, stop=offset + 1)
            assert fleet.send_request(phone, GATEWAY, part).code == "202"
        else:
            send_upload_notice(fleet, phone)
        fleet.advance_time(4)
    fleet.submit_votes([phone], 1, [GATEWAY])

    assert phone.index in fleet.wait_for_decision(1).counted


def test_endless_upload_delays_a_round_by_thirty_seconds():
    fleet = start_fleet()
    phone, *others = fleet.phones
    send_presence(fleet, phone)
    fleet.submit_votes(others, 1)
    for _ in range(16):
        send_upload_notice(fleet, phone)
        fleet.advance_time(4)

    assert 60_000 <= fleet.simulation.chain.finals[1].quorum_age_ms < 63_000


def test_phones_without_an_open_vote_cause_no_scan_each(monkeypatch):
    fleet, scans = start_fleet(phone_count=100), []
    scan_phones = PhonePresence._scan_phones

    def record_scan(presence, has_changed):
        scans.append(has_changed)
        scan_phones(presence, has_changed)

    monkeypatch.setattr(PhonePresence, "_scan_phones", record_scan)
    presences = {p: Presence(NETWORK_ID, p.index, 1, NO_DIGEST) for p in fleet.phones}
    requests = [(p, GATEWAY, p.build_signed_request("presence", s)) for p, s in presences.items()]

    assert {reply.code for reply in fleet.send_requests(requests)} == {"200"}
    assert len(scans) < 5


@pytest.mark.parametrize("is_in_parts", [False, True])
@pytest.mark.parametrize("keeps_presence", [False, True])
def test_round_waits_for_an_upload_at_another_gateway_than_that_of_the_presence(
    keeps_presence, is_in_parts
):
    fleet = start_fleet()
    phone, *others = fleet.phones
    presence = phone.build_signed_request(
        "presence", Presence(NETWORK_ID, phone.index, 0, NO_DIGEST)
    )
    fleet.send_request(phone, GATEWAY + 1, presence)
    fleet.submit_votes(others, 1)
    for step in range(10):
        if keeps_presence or step < 6:
            fleet.send_request(phone, GATEWAY + 1, presence)
        if step >= 6 and is_in_parts:
            part = fleet.build_vote(phone, 1, start=step - 6, stop=step - 5)
            assert fleet.send_request(phone, GATEWAY, mark_as_running(part)).code == "202"
        elif step >= 6:
            send_upload_notice(fleet, phone, is_running=True)
        fleet.advance_time(4)

    assert fleet.simulation.last_final_round == 0


def test_round_waits_for_no_upload_of_a_phone_that_only_visits():
    fleet = start_fleet()
    phone, *others = fleet.phones
    submit_votes(fleet.simulation, fleet.servers)
    send_upload_notice(fleet, phone)
    fleet.submit_votes(others, 1)

    fleet.simulation.wait_for_round(1, 4)


def test_running_phone_marks_its_vote(monkeypatch):
    bodies, handle_vote = [], ROUTES["PUT /v1/vote"]

    def record_body(routes, request):
        bodies.append(request.body)
        handle_vote(routes, request)

    monkeypatch.setitem(ROUTES, "PUT /v1/vote", record_body)
    simulation, _, phones = start_running_fleet(3, 1)
    admit_votes(simulation, phones)

    assert {body.running for body in bodies} == {b""}
