"""devices-3: behind a load balancer, a phone's evidence of a fork may reach only one server."""

import pytest
from msgspec.structs import replace

from tallynet.protocol.messages.gateway import ForwardedEvidence
from tests.gateway.simulated import Fleet, sign_certificate, sign_list


def list_signing_servers(fleet):
    return [i for i in fleet.servers if not fleet.get_peer(i).gateway.signer.explain_refusal()]


def show_evidence(fleet, round_number=1):
    phone = fleet.phones[0]
    other = replace(phone.results[1], round_number=round_number, decision_hash=bytes(32))
    certificate = sign_certificate(other, range(5))
    fleet.send_request(phone, 0, phone.build_confirmation(1, bytes(32), certificate))


@pytest.fixture
def fleet():
    (fleet := Fleet()).run_round(1)
    return fleet


def test_evidence_at_one_server_stops_all_until_a_list_replaces_the_round(fleet):
    fleet.simulation.stop_peers([6])
    show_evidence(fleet)
    fleet.advance_time(1)
    for server in range(6):
        assert "another result" in fleet.get_peer(server).gateway.signer.explain_refusal()

    fleet.simulation.start_peers([6])
    fleet.wait_until(lambda: "another result" in fleet.get_peer(6).gateway.signer.explain_refusal())

    fleet.publish_list(sign_list(2, fleet.servers, first_replaced_round=1))
    fleet.advance_time(30)
    assert list_signing_servers(fleet) == fleet.servers


def test_evidence_of_an_undecided_round_prevents_every_signature_of_its_result(fleet):
    show_evidence(fleet, round_number=2)
    fleet.submit_votes(fleet.phones, 2)
    fleet.wait_for_decision(2)

    phone = fleet.phones[0]
    assert fleet.send_request(phone, 5, phone.build_state_request(1)).code == "unavailable"


def test_evidence_from_a_server_with_another_list_is_ignored(fleet):
    """A recovery can use the sequence of a lost list again."""
    other = replace(fleet.phones[0].results[1], decision_hash=bytes(32))
    certificate, gateway = sign_certificate(other, range(5)), fleet.get_peer(0).gateway
    message = ForwardedEvidence(0, certificate.encode_record(), 1, 1_000)

    gateway.handlers[ForwardedEvidence](1, message)

    assert list_signing_servers(fleet) == fleet.servers


def test_evidence_is_not_forwarded_at_cluster_version_7():
    (fleet := Fleet(cluster_version=7)).run_round(1)
    show_evidence(fleet)
    fleet.advance_time(30)

    assert list_signing_servers(fleet) == fleet.servers[1:]
