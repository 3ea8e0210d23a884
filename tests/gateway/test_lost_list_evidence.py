"""recovery-34: a certificate of a lost server list names a sequence that a recovery uses again."""

import pytest
from msgspec.structs import asdict

from tallynet.voter_protocol.statements import FinalResult, Lineage, Replacement
from tests.gateway.simulated import Fleet, sign_certificate, sign_list

ISSUE_TIME, OTHER_HASH = 1_000, bytes(32)


@pytest.fixture
def fleet():
    """List 2 has replaced the rounds from 2 on."""
    fleet = Fleet()
    fleet.run_round(1)
    lineage = Lineage(ISSUE_TIME, (Replacement(ISSUE_TIME, 2),))
    fleet.publish_list(sign_list(2, fleet.servers, 2, lineage))
    fleet.run_round(2)
    fleet.run_round(3)
    return fleet


def is_stopped_by_evidence(fleet, round_number, query, **changes):
    phone = fleet.phones[0]
    changes |= {"decision_hash": OTHER_HASH}
    certificate = sign_certificate(
        FinalResult(**asdict(phone.results[round_number]) | changes), range(5)
    )
    request = phone.build_confirmation(round_number, OTHER_HASH, certificate)
    reply = fleet.send_request(phone, 0, request._replace(query=request.query | query))
    assert reply.code == "other_result"
    return "another result" in fleet.get_peer(0).gateway.signer.explain_refusal()


def test_phone_of_0_3_0_stops_no_gateway_with_a_replaced_round(fleet):
    assert not is_stopped_by_evidence(fleet, 2, {})
    assert not is_stopped_by_evidence(fleet, 3, {}, previous_decision_hash=OTHER_HASH)


@pytest.mark.parametrize("round_number", [1, 3])
def test_phone_of_0_3_0_proves_a_fork_before_or_after_the_recovery(fleet, round_number):
    assert is_stopped_by_evidence(fleet, round_number, {})


def test_phone_that_names_the_issue_time_proves_any_fork(fleet):
    assert is_stopped_by_evidence(fleet, 2, {"issued": str(ISSUE_TIME)})


@pytest.mark.xfail(strict=True, reason="recovery-34: a result does not name its list's issue_time")
def test_updated_phone_stops_no_gateway_with_a_certificate_of_a_lost_list(fleet):
    """As release 0.3.0, the phone has gone from the lost list 2 to list 3 without a discard."""
    lineage = Lineage(2 * ISSUE_TIME, (Replacement(ISSUE_TIME, 2),))
    fleet.publish_list(sign_list(3, fleet.servers, 0, lineage))

    assert not is_stopped_by_evidence(fleet, 2, {"list": "3", "issued": str(2 * ISSUE_TIME)})
