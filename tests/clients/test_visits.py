"""The rules of a visit, for each implementation of a phone."""

import itertools
import json
import logging
import socket
import time

import numpy as np
import pytest
from msgspec.structs import replace

from tallynet.phone import Application
from tallynet.runtime.logs import JsonFormatter
from tallynet.voter_protocol import statements as s
from tallynet.voter_protocol.bodies import encode_body
from tests.clients.mock_network import (
    SERVER_COUNT,
    TASK,
    RawAnswer,
    build_error,
    generate_vector,
    serve_mock_network,
)
from tests.clients.phones import PythonPhone

VOTE, OTHER_VOTE = generate_vector(50), generate_vector(51)


def refuse_requests(network, route, status, code, *headers, count=1):
    network.intercept_answers(route, lambda *_: build_error(status, code, *headers), count)


def end_visit_at(network, route):
    """Two servers that refuse a request for good end a visit without a wait."""
    refuse_requests(network, route, 400, "invalid_request", count=2)


def list_routes(network):
    routes = [request.route for request in network.requests]
    network.requests.clear()
    return routes


def list_confirmations(network):
    requests = network.list_requests("confirmation")
    return [s.Confirmation.decode_record(request.body.signed.statement) for request in requests]


def test_visit_has_at_most_two_round_trips_and_shows_only_final_labels(network, phone):
    phone.set_vote(1, VOTE)
    phone.set_vote(2, OTHER_VOTE)
    assert (phone.run_visit(), list_routes(network)) == (["VOTED"], ["state", "enrollment", "vote"])
    assert (phone.run_visit(), list_routes(network)) == (["VOTED"], ["state"])
    network.decide_round(1, is_final=False)
    assert phone.run_visit() == ["counted 1", "CONFIRMED"]
    assert list_routes(network) == ["state", "confirmation"]
    assert (phone.run_visit(), list_routes(network)) == (["CONFIRMED"], ["state"])
    network.last_final_round = 1
    assert phone.run_visit() == ["labels 1 7", "VOTED"]
    state_request, vote_request = network.requests
    assert (state_request.query["decided"], vote_request.body.transfer.base_round) == ("1", 1)
    assert np.array_equal(phone.read_labels(1), network.labels[1].vector)
    assert np.array_equal([network.votes[1], network.votes[2]], [VOTE, OTHER_VOTE])


def test_log_of_a_python_phone_has_a_fixed_event_for_each_failure(network, tmp_path, caplog):
    network.enroll_phone(phone := PythonPhone(tmp_path / "phone", TASK))
    refuse_requests(network, "state", 503, "unavailable")
    with caplog.at_level(logging.INFO, "tallynet"):
        phone.run_visit()
        Application().report_violation("a fork", [b"\1"])

    failure, violation = (json.loads(JsonFormatter(0).format(item)) for item in caplog.records)
    assert (failure["event"], failure["code"]) == ("gateway_request_failed", "unavailable")
    assert (violation["event"], violation["certificates"]) == ("promise_violated", ["01"])


def test_backlog_skips_earlier_rounds(network, phone):
    for round_number in range(1, 6):
        network.decide_round(round_number, is_final=True)
    assert phone.run_visit(backlog=2) == ["labels 4 7", "labels 5 7", "NOT_VOTED"]
    assert np.array_equal(phone.read_labels(5), network.labels[5].vector)


def omit_labels(network):
    network.intercept_answers(
        "state", lambda _, build_answer: replace(build_answer(), transfer=None, payload=None)
    )
    refuse_requests(network, "state", 410, "labels_lost")  # as a request without `backlog` gets


@pytest.mark.parametrize("are_labels_restored", [False, True])
def test_backlog_passes_the_last_round_without_its_lost_labels(network, phone, are_labels_restored):
    phone.set_vote(2, VOTE)
    network.decide_round(1, is_final=False)
    omit_labels(network)
    assert phone.run_visit(backlog=1)[-1] == "CONFIRMED"
    network.decide_round(1, is_final=True)
    if not are_labels_restored:
        omit_labels(network)
    assert phone.run_visit(backlog=1) == ["labels 1 7"] * are_labels_restored + ["VOTED"]
    assert np.array_equal(network.votes[2], VOTE)
    network.decide_round(2, is_final=True)
    assert "labels 2 7" in phone.run_visit(backlog=1)


def test_result_without_labels_is_refused_without_a_backlog(network, phone):
    network.decide_round(1, is_final=True)
    omit_labels(network)
    assert phone.run_visit() == ["labels 1 7", "NOT_VOTED"]


def test_stored_vote_is_sent_again_after_a_failure_and_after_an_abort(network, phone):
    phone.set_vote(1, VOTE)
    end_visit_at(network, "vote")
    assert phone.run_visit() == ["REFUSED invalid_request"]
    phone.set_vote(1, OTHER_VOTE)
    for network.attempt in (1, 2):
        network.votes.clear()
        assert phone.run_visit() == ["VOTED"]
        assert np.array_equal(network.votes[1], VOTE)


def test_vote_names_the_attempt_in_which_it_is_sent(network, phone):
    network.attempt = 3
    phone.set_vote(1, VOTE)

    assert phone.run_visit() == ["VOTED"]
    assert {request.query["attempt"] for request in network.list_requests("vote")} == {"3"}


def test_receipt_of_another_vector_is_reported_as_an_earlier_vote(network, phone):
    network.vote_ids[1] = b"v" * 20
    phone.set_vote(1, VOTE)
    assert phone.run_visit() == ["VOTED_EARLIER"]
    network.decide_round(1, is_final=False)
    assert phone.run_visit() == ["counted 1", "CONFIRMED"]


@pytest.mark.parametrize("vote", [VOTE[1:], np.full(TASK.probe_count, TASK.class_count)])
def test_invalid_vote_is_neither_stored_nor_sent(network, phone, vote):
    phone.set_vote(1, vote)
    (line,) = phone.run_visit()
    assert line.startswith("ERROR") and "expected" in line
    phone.set_vote(1, VOTE)
    assert phone.run_visit() == ["VOTED"]
    assert len(network.list_requests("vote")) == 1


@pytest.mark.parametrize("is_final", [False, True])
@pytest.mark.parametrize(
    ("attempt", "vote_ids", "expected"),
    [
        (1, {}, ["not_counted 1", "violation 3"]),
        (1, {1: b"v" * 20}, ["counted 1", "violation 3"]),
        (2, {}, ["not_counted 1"]),
    ],
)
def test_receipt_is_checked_against_the_result(
    network, phone, is_final, attempt, vote_ids, expected
):
    phone.set_vote(1, VOTE)
    phone.run_visit()
    network.attempt, network.vote_ids = attempt, vote_ids
    network.decide_round(1, is_final)
    assert phone.run_visit()[is_final:-1] == expected
    assert len(phone.run_visit()) == 1


def test_failed_check_of_a_receipt_delays_no_vote(network, phone):
    phone.set_vote(1, VOTE)
    phone.set_vote(2, VOTE)
    phone.run_visit()
    network.decide_round(1, is_final=True)
    refuse_requests(network, "confirmation", 503, "unavailable")
    assert phone.run_visit() == ["labels 1 7", "VOTED"]
    assert phone.run_visit() == ["counted 1", "VOTED"]


@pytest.mark.parametrize("is_final", [False, True])
def test_phone_never_confirms_a_second_result_until_a_list_replaces_the_round(
    network, phone, is_final
):
    network.decide_round(1, is_final)
    phone.run_visit()
    own_hash = network.results[1].decision_hash
    network.decide_round(1, is_final, seed=20)
    if is_final:
        network.decide_round(2, is_final=False)
    phone.set_vote(2, VOTE)
    for _ in range(2):
        network.requests.clear()
        assert phone.run_visit() == ["violation 2", "FORKED"]
        requests = network.list_requests("confirmation")
        assert sorted(request.server for request in requests) == list(range(SERVER_COUNT))
        assert all(own_hash in request.body.evidence.statement for request in requests)
        assert {item.decision_hash for item in list_confirmations(network)} == {own_hash}
    network.decide_round(1, is_final=True, seed=20)
    network.publish_list(first_replaced_round=1)
    assert phone.run_visit() == ["discard 1", "labels 1 7", "VOTED"]
    assert np.array_equal(phone.read_labels(1), network.labels[1].vector)


def test_phone_confirms_again_after_a_renewal_of_servers(network, phone):
    """operator-3."""
    network.decide_round(1, is_final=False)
    for renewal_height, expected_count in ((None, 1), (None, 1), (4, 2), (6, 3)):
        network.renewal_height = renewal_height
        assert phone.run_visit()[-1] == "CONFIRMED"
        assert len(list_confirmations(network)) == expected_count


def test_result_is_stored_before_its_confirmation_is_sent(network, phone):
    network.decide_round(1, is_final=False)
    end_visit_at(network, "confirmation")
    phone.run_visit()
    network.decide_round(1, is_final=False, seed=20)
    assert phone.run_visit() == ["violation 2", "FORKED"]
    assert len({item.decision_hash for item in list_confirmations(network)}) == 1


def test_other_result_makes_the_phone_send_evidence_but_does_not_stop_it(network, phone):
    network.decide_round(1, is_final=False)
    refuse_requests(network, "confirmation", 409, "other_result")
    assert phone.run_visit() == ["not_counted 1", "CONFIRMED"]
    servers = [request.server for request in network.requests if request.body.evidence]
    assert sorted(servers) == list(range(SERVER_COUNT))


def test_recovery_discards_only_the_replaced_rounds(network, phone):
    network.decide_round(1, is_final=True)
    network.decide_round(2, is_final=True)
    phone.set_vote(3, VOTE)
    assert phone.run_visit()[-1] == "VOTED"
    network.publish_list(first_replaced_round=4)
    network.requests.clear()
    assert phone.run_visit() == ["discard 4", "VOTED"]
    assert network.list_requests("vote") == []
    network.decide_round(1, is_final=True)
    network.publish_list(first_replaced_round=2)
    phone.set_vote(2, OTHER_VOTE)
    assert phone.run_visit() == ["discard 2", "VOTED"]
    assert np.array_equal(network.votes[2], OTHER_VOTE)


def test_phone_follows_more_lists_than_one_answer_has(network, phone):
    phone.run_visit()
    for _ in range(17):
        network.publish_list()
    network.decide_round(1, is_final=True)
    network.requests.clear()
    assert phone.run_visit() == ["labels 1 7", "NOT_VOTED"]
    assert [request.query["list"] for request in network.requests] == ["1", "9", "17"]


def test_shipped_list_supplies_addresses_but_skips_no_recovery(network, phone):
    network.decide_round(1, is_final=True)
    phone.run_visit()
    network.decide_round(1, is_final=True, seed=20)
    network.publish_list(first_replaced_round=1)
    servers = network.server_list.servers
    network.publish_list(servers=tuple(replace(s, url=f"{s.url[:-1]}1{s.index}") for s in servers))
    (phone.directory / "server_list.bin").write_bytes(network.lists[-1].encode_record())
    network.requests.clear()
    assert phone.run_visit() == ["discard 1", "labels 1 7", "NOT_VOTED"]
    assert min(request.server for request in network.requests) >= 10


@pytest.mark.parametrize("is_damaged", [False, True])
def test_interrupted_download_continues_in_the_next_visit(network, phone, is_damaged):
    def interrupt_answer(_, build_answer):
        body = build_answer()
        payload = bytes(len(body.payload)) if is_damaged else body.payload
        return RawAnswer(200, encode_body(replace(body, payload=payload)), (), len(payload) - 9_000)

    network.decide_round(1, is_final=True)
    network.intercept_answers("state", interrupt_answer)
    end_visit_at(network, "state")
    assert phone.run_visit() == ["REFUSED invalid_request"]
    network.requests.clear()
    assert phone.run_visit() == ["labels 1 7", "NOT_VOTED"]
    requests = [(request.route, request.query.get("offset")) for request in network.requests]
    assert requests == [("state", "9000"), *[("state", None)] * is_damaged, ("enrollment", None)]
    assert np.array_equal(phone.read_labels(1), network.labels[1].vector)


def test_interrupted_upload_continues_at_the_offset_of_the_server(network, phone):
    phone.set_vote(1, VOTE)
    refuse_requests(network, "vote", 408, "timeout")
    network.intercept_answers("vote", lambda _, build_answer: build_answer(), count=2)
    end_visit_at(network, "vote")
    assert phone.run_visit() == ["REFUSED invalid_request"]
    network.requests.clear()
    assert phone.run_visit() == ["VOTED"]
    parts = [request.body for request in network.list_requests("vote")]
    assert sum(len(part.payload) for part in parts) == parts[0].transfer.size - 16 * 1024
    assert np.array_equal(network.votes[1], VOTE)


def test_vote_is_sent_without_a_base_that_the_servers_have_lost(network, phone):
    network.decide_round(1, is_final=True)
    phone.set_vote(2, VOTE)
    refuse_requests(network, "vote", 409, "unknown_base")
    assert phone.run_visit() == ["labels 1 7", "VOTED"]
    assert [r.body.transfer.base_round for r in network.list_requests("vote")] == [1, 0]


def test_unregistered_phone_sends_its_ticket_again(network, phone):
    phone.run_visit()
    phone.set_vote(1, VOTE)
    refuse_requests(network, "vote", 403, "not_registered")
    network.intercept_answers("enrollment", lambda *_: RawAnswer(202, b""))
    network.requests.clear()
    assert phone.run_visit() == ["ENROLLING"]
    assert list_routes(network) == ["state", "vote", "enrollment"]
    assert phone.run_visit() == ["VOTED"]


@pytest.mark.parametrize("routes", [["state"], ["state", "enrollment"]], ids="-".join)
def test_no_server_is_asked_before_its_retry_after(network, phone, routes):
    refuse_requests(network, routes[-1], 429, "rate_limited", ("Retry-After", 3000), count=9)
    assert phone.run_visit() == ["TIMED_OUT"]
    requests = [(request.server, request.route) for request in network.requests]
    assert sorted(requests) == sorted(itertools.product(range(SERVER_COUNT), routes))


def test_phone_waits_and_begins_a_second_pass(network, phone):
    request_times = []

    def refuse_request(*_):
        request_times.append(time.monotonic())
        return build_error(503, "overloaded", ("Retry-After", 1))

    network.intercept_answers("state", refuse_request, SERVER_COUNT + 1)
    assert phone.run_visit() == ["NOT_VOTED"]
    assert request_times[-1] - request_times[0] >= 0.99


@pytest.mark.parametrize("routes", [["state"], ["state", "enrollment"]], ids="-".join)
def test_two_overloaded_servers_end_a_pass(network, phone, routes):
    refuse_requests(network, routes[-1], 503, "overloaded", ("Retry-After", 3000), count=9)
    assert phone.run_visit() == ["TIMED_OUT"]
    assert len({request.server for request in network.requests}) == 2 < SERVER_COUNT
    assert list_routes(network) == routes * 2


def test_python_phone_waits_longer_for_a_connection_after_two_failures(
    network, tmp_path, monkeypatch
):
    timeouts, create_connection = [], socket.create_connection

    def connect_slowly(address, timeout, *arguments):
        timeouts.append(timeout)
        if timeout < 3:
            raise TimeoutError
        return create_connection(address, timeout, *arguments)

    monkeypatch.setattr(socket, "create_connection", connect_slowly)
    network.enroll_phone(phone := PythonPhone(tmp_path / "phone", TASK))
    assert phone.run_visit() == ["NOT_VOTED"]
    assert timeouts == [1.5, 1.5, 4.0]


def test_visits_begin_at_different_servers(network, phone):
    for _ in range(20):
        phone.run_visit()
    assert len({request.server for request in network.requests}) > 1


def test_deadline_ends_a_request_that_gets_no_answer(network, phone):
    def withhold_answer(_, build_answer):
        network.is_closed.wait()
        return build_answer()

    network.intercept_answers("state", withhold_answer)
    assert phone.run_visit(timeout=1) == ["TIMED_OUT"]
    assert len(network.list_requests("state")) <= 1


def test_second_visit_of_one_directory_is_refused(network, phone):
    outputs = []

    def start_second_visit(_, build_answer):
        outputs.extend(phone.run_visit_in_new_process())
        return build_answer()

    network.intercept_answers("state", start_second_visit)
    assert phone.run_visit() == ["NOT_VOTED"]
    assert len(outputs) == 1 and "in use" in outputs[0]


@pytest.mark.parametrize("fault", ["other_host", "other_authority"])
def test_phone_sends_nothing_to_a_server_with_another_tls_certificate(
    tmp_path, network, phone, fault
):
    (tmp_path / "other").mkdir()
    host = "other.example" if fault == "other_host" else "127.0.0.1"
    with serve_mock_network(tmp_path / "other", host) as other:
        if fault == "other_authority":
            other.lists.clear()
            other.publish_list(tls_root=network.server_list.tls_root)
        other.enroll_phone(phone)
        assert phone.run_visit(timeout=1.5) == ["TIMED_OUT"]
        assert other.requests == []
