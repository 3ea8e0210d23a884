"""One server alters one answer. The phone must repeat the request at another server."""

import numpy as np
import pytest
from msgspec.structs import replace

from tallynet.tally.labels import Labels
from tallynet.voter_protocol import statements as s
from tallynet.voter_protocol.bodies import Body, Transfer, encode_body
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.keys import derive_signing_key
from tests.clients.mock_network import (
    OPERATOR_KEY,
    SERVER_KEYS,
    TASK,
    RawAnswer,
    build_error,
    generate_vector,
    sign_certificate,
)

OTHER_KEYS = [derive_signing_key(b"other" + bytes([index])) for index in range(4)]


def get_statement(body):
    kinds = s.FinalResult, s.DecidedResult, s.Receipt, s.Participation
    return s.decode_statement(body.signed.statement, *kinds)


def sign_again(**options):
    return lambda _, body: replace(body, signed=sign_certificate(get_statement(body), **options))


def certify_fields(**fields):
    """A valid certificate of another statement, such as a replay."""
    return lambda _, body: replace(
        body, signed=sign_certificate(replace(get_statement(body), **fields))
    )


def replace_sections(**sections):
    return lambda _, body: replace(body, **sections)


def replace_transfer(**fields):
    return lambda _, body: replace(body, transfer=replace(body.transfer, **fields))


def replace_labels(alter):
    def forge(network, body):
        payload = network.create_codec(0).encode_payload(alter(network.labels[2]))
        return replace(body, transfer=Transfer.describe_payload(payload, 0), payload=payload)

    return forge


def add_list(key=OPERATOR_KEY, **fields):
    """The list has the forger's servers, who sign the answer."""

    def forge(network, body):
        servers = zip(network.server_list.servers, OTHER_KEYS, strict=True)
        servers = tuple(replace(server, public_key=k.public_key) for server, k in servers)
        content = replace(network.server_list, **{"sequence": 3, "servers": servers} | fields)
        changes = {"list_sequence": content.sequence, "network_id": content.network_id}
        certificate = sign_certificate(replace(get_statement(body), **changes), keys=OTHER_KEYS)
        lists = (Signed.sign_statement(content, 0, key),)
        return replace(body, server_lists=lists, signed=certificate)

    return forge


def serve_round(round_number, kind):
    def forge(network, body):
        result = network.get_result(round_number)
        statement = kind(*(getattr(result, name) for name in result.__struct_fields__))
        payload = network.create_codec(0).encode_payload(network.labels[round_number])
        transfer = Transfer.describe_payload(payload, 0)
        return replace(body, signed=sign_certificate(statement), transfer=transfer, payload=payload)

    return forge


def append_unsigned_field(_, body):
    return replace(body, signed=replace(body.signed, statement=body.signed.statement + b"x"))


def relabel_decided_result(network, body):
    signed = serve_round(2, s.DecidedResult)(network, body).signed
    return replace(body, signed=replace(signed, statement=body.signed.statement))


def hide_results(round_number):
    return lambda _, body: Body(
        status=replace(body.status, last_final_round=round_number, last_decided_round=round_number)
    )


ANY_ROUTE = {
    "too_few_signatures": sign_again(signers=[0, 1]),
    "repeated_signer": sign_again(signers=[0, 1, 1]),
    "unlisted_keys": sign_again(keys=OTHER_KEYS),
    "keys_under_other_indices": sign_again(keys=SERVER_KEYS[::-1]),
    "unsigned_field": append_unsigned_field,
    "other_network": certify_fields(network_id=bytes(32)),
    "earlier_list": certify_fields(list_sequence=1),
    "unknown_list": certify_fields(list_sequence=3),
    "no_certificate": replace_sections(signed=None),
    "list_signed_by_a_server": add_list(SERVER_KEYS[0]),
    "list_signed_by_its_own_key": add_list(OTHER_KEYS[0], operator_key=OTHER_KEYS[0].public_key),
    "list_that_skips_a_sequence": add_list(sequence=4),
    "list_of_another_network": add_list(network_id=bytes(32)),
    "list_with_a_held_sequence": add_list(sequence=2),
    "html_page": lambda *_: RawAnswer(200, b"<html>Sign in to this network</html>"),
    "redirect": lambda *_: RawAnswer(307, b"", (("Location", "/0/v1/redirected"),)),
    "oversized": lambda _, body: RawAnswer(
        200, encode_body(body) + b"\x63" + (6_000_000).to_bytes(4) + bytes(6_000_000)
    ),
    "false_revocation": lambda *_: build_error(403, "revoked"),
}
FORGERIES = {
    "state": {
        "other_labels": replace_labels(lambda labels: Labels(labels.vector.clip(max=5), labels[1])),
        "other_exponents": replace_labels(lambda labels: Labels(labels[0], labels[1].clip(max=0))),
        "no_labels": replace_sections(transfer=None, payload=None),
        "no_status": replace_sections(status=None),
        "other_payload_digest": replace_transfer(payload_digest=bytes(32)),
        "unknown_base": replace_transfer(base_round=7),
        "unrequested_offset": replace_transfer(offset=5),
        "huge_size": replace_transfer(size=2**31 - 1),
        "decided_result_as_final": relabel_decided_result,
        "replayed_round": serve_round(1, s.FinalResult),
        "skipped_round": serve_round(3, s.FinalResult),
        "later_decided_round": serve_round(3, s.DecidedResult),
        "stale_status": hide_results(0),
    },
    "vote": {
        "other_round": certify_fields(round_number=1),
        "other_voter": certify_fields(voter=8),
        "result_as_receipt": lambda n, _: Body(signed=sign_certificate(n.get_result(1))),
        "offset_without_progress": lambda *_: Body(transfer=Transfer(0, 1, bytes(32), 0)),
        "false_round_closed": lambda *_: build_error(409, "round_closed"),
    },
    "confirmation": {
        "other_round": certify_fields(round_number=1),
        "other_voter": certify_fields(voter=8),
        "other_decision": certify_fields(decision_hash=bytes(32)),
        "result_as_participation": lambda n, _: Body(signed=sign_certificate(n.get_result(2))),
    },
}
EXPECTED_OUTPUTS = {
    "state": ["labels 2 7", "labels 3 7", "NOT_VOTED"],
    "vote": ["VOTED"],
    "confirmation": ["not_counted 2", "CONFIRMED"],
}


@pytest.mark.parametrize(
    ("route", "name"),
    [(route, name) for route in FORGERIES for name in ["none", *ANY_ROUTE, *FORGERIES[route]]],
)
def test_phone_rejects_a_forged_or_stale_answer(network, phone, route, name):
    network.publish_list()
    network.decide_round(1, is_final=True)
    assert phone.run_visit() == ["labels 1 7", "NOT_VOTED"]
    if route == "vote":
        phone.set_vote(2, generate_vector(50))
    else:
        network.decide_round(2, is_final=False)
    if route == "state":
        network.decide_round(3, is_final=True)
    network.requests.clear()
    if name != "none":
        forge = (ANY_ROUTE | FORGERIES[route])[name]
        network.intercept_answers(route, lambda _, build_answer: forge(network, build_answer()))

    assert phone.run_visit() == EXPECTED_OUTPUTS[route]

    requests = network.list_requests(route)
    assert len({request.server for request in requests}) == (1 if name == "none" else 2)
    assert {request.query["list"] for request in network.requests} == {"2"}
    assert {request.route for request in network.requests} == {"state", route}
    if route == "state":
        expected_rounds = ["1", "2"] if name == "none" else ["1", "1", "2"]
        assert [request.query["after"] for request in requests] == expected_rounds
        assert np.array_equal(phone.read_labels(2), network.labels[2].vector)


@pytest.mark.parametrize("attempt", [1, 2], ids=["before_the_stored_one", "repeated"])
def test_phone_rejects_the_receipt_of_an_earlier_attempt(network, phone, attempt):
    network.attempt = 2
    phone.set_vote(1, generate_vector(50))
    assert phone.run_visit() == ["VOTED"]
    network.attempt = 3
    network.requests.clear()
    network.intercept_answers(
        "vote", lambda _, build: certify_fields(attempt=attempt)(network, build())
    )
    assert phone.run_visit() == ["VOTED"]
    assert len({request.server for request in network.list_requests("vote")}) == 2


def test_phone_does_not_vote_in_a_round_whose_result_it_holds(network, phone):
    network.decide_round(1, is_final=False)
    phone.set_vote(1, generate_vector(50))
    assert phone.run_visit() == ["not_counted 1", "CONFIRMED"]
    network.last_final_round = 1
    network.intercept_answers("state", lambda _, build: hide_results(0)(network, build()))
    assert phone.run_visit() == ["labels 1 7", "NOT_VOTED"]
    assert network.list_requests("vote") == []


def test_unsigned_task_makes_the_phone_store_no_vote(network, phone):
    def change_task(_, build_answer):
        body = build_answer()
        return replace(body, status=replace(body.status, task=replace(TASK, task_digest="other")))

    phone.set_vote(1, generate_vector(50))
    network.intercept_answers("state", change_task, count=2)
    assert phone.run_visit() == ["REFUSED wrong_task"]
    phone.set_vote(1, generate_vector(51))
    assert phone.run_visit() == ["VOTED"]
    assert np.array_equal(network.votes[1], generate_vector(51))
