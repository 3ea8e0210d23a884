"""The routes of the HTTP API, against real peer processes."""

import hashlib
import io
import re
import resource
import signal
import subprocess
import sys
from unittest import mock

import msgspec
import numpy as np
import pytest
import scipy.sparse
from prometheus_client.parser import text_string_to_metric_families

from tallynet.protocol.genesis import Removal
from tallynet.runtime.api.application import list_routes
from tallynet.runtime.api.exchange import MAX_BODY_BYTES
from tests.cluster.support import wait_until
from tests.runtime.processes import (
    CLASS_COUNT,
    OPENAPI_DOCUMENT,
    PROBE_COUNT,
    WAIT,
    create_peers,
    format_request,
    generate_vote,
    run_round,
    run_round_with_stragglers,
    start_peers,
)
from tests.runtime.support import create_network

OPERATIONS = [
    (method.upper(), path) for path, item in OPENAPI_DOCUMENT["paths"].items() for method in item
]
PRINT_REQUEST_COUNT_ON_SIGNAL = """
import asyncio, signal, sys
def print_request_count(*_):
    count = sum(task.get_coro().__name__ == "_serve_requests" for task in asyncio.all_tasks())
    sys.stderr.write(f"requests={count}\\n")
signal.signal(signal.SIGUSR1, print_request_count)
"""


@pytest.fixture(scope="module")
def peer(tmp_path_factory):
    """One of three peers. Round 1 is final, and no test votes in round 2."""
    network = create_network(3, probe_count=PROBE_COUNT, class_count=CLASS_COUNT, task_digest="ab")
    with create_peers(tmp_path_factory.mktemp("peers"), network) as peers:
        start_peers(peers)
        run_round(peers, 1)
        yield peers[0]


def compute_expected_tally():
    votes = np.array([np.frombuffer(generate_vote(index), "<i4") for index in range(3)])
    return (votes[:, :, None] == np.arange(CLASS_COUNT)).sum(axis=0)


def test_openapi_document_lists_exactly_the_routes(peer):
    routes = list_routes(mock.Mock())
    assert sorted((route.method, route.path) for route in routes) == sorted(OPERATIONS)
    expected = msgspec.json.decode(msgspec.json.encode(OPENAPI_DOCUMENT))  # JSON has no tuples
    assert peer.get_resource("/v1/openapi.json").parse_json() == expected


def test_generated_client_votes_and_reads_the_results(peer, tmp_path, monkeypatch):
    (tmp_path / "api.json").write_bytes(peer.get_resource("/v1/openapi.json").body)
    overrides = {"application/msgpack": "application/octet-stream"}  # the generator lacks the type
    config = {"post_hooks": [], "content_type_overrides": overrides}
    (tmp_path / "config.json").write_bytes(msgspec.json.encode(config))
    options = "--path api.json --config config.json --meta none --output-path generated"
    command = [sys.executable, "-m", "openapi_python_client", "generate", "--fail-on-warning"]
    subprocess.run([*command, *options.split()], cwd=tmp_path, check=True)
    monkeypatch.syspath_prepend(tmp_path)
    from generated import AuthenticatedClient
    from generated.api.default import get_labels, get_round, get_status, get_tally, put_vote
    from generated.types import File

    url, options = f"http://127.0.0.1:{peer.config.api_port}", {"trust_env": False}
    with AuthenticatedClient(url, peer.config.api_token, httpx_args=options) as client:
        assert get_status.sync(client=client).last_final_round == 1
        acknowledgement = put_vote.sync(1, client=client, body=File(io.BytesIO(generate_vote(0))))
        assert acknowledgement.digest == hashlib.sha256(generate_vote(0)).hexdigest()
        labels = get_labels.sync(1, client=client).payload.read()
        assert get_round.sync(1, client=client).labels_digest == hashlib.sha256(labels).hexdigest()
        tally = scipy.sparse.load_npz(get_tally.sync(1, client=client).payload)
        assert np.array_equal(tally.toarray(), compute_expected_tally())
        assert get_labels.sync(2, client=client).error.code == "not_final"


def test_every_route_needs_the_token(peer):
    for method, path in [*OPERATIONS, ("GET", "/unknown")]:
        for header in ("", "Bearer wrong", "Basic secret-token", "Bearer \xff"):
            reply = peer.send_request(method, re.sub(r"{\w+}", "1", path), Authorization=header)
            assert reply.get_error() == (401, "unauthorized")


def test_status(peer):
    expected = {
        "peer": 0,
        "state": "ready",
        "last_final_round": 1,
        "registered_count": 3,
        "probe_count": PROBE_COUNT,
        "class_count": CLASS_COUNT,
        "task_digest": "ab",
        "storage_error": None,
    }
    assert expected.items() <= peer.get_status().items()


def test_final_record_and_labels(peer):
    tally, labels = compute_expected_tally(), peer.get_resource("/v1/rounds/1/labels").body
    expected_labels = np.where(tally.any(axis=1), tally.argmax(axis=1), -1)
    assert labels == expected_labels.astype("<i4").tobytes()
    record = peer.get_resource("/v1/rounds/1").parse_json()
    assert (record["state"], record["participants"]) == ("final", [0, 1, 2])
    assert record["labels_digest"] == hashlib.sha256(labels).hexdigest()
    assert peer.get_resource("/v1/rounds/2?timeout=0.01").parse_json()["state"] == "open"


def test_tally_ranges(peer):
    ranges = {"": slice(None), "start=3&stop=70": slice(3, 70), "start=199": slice(199, None)}
    ranges |= {"stop=0": slice(0), "start=200": slice(0)}
    for query, rows in ranges.items():
        body = peer.get_resource(f"/v1/rounds/1/tally?{query}").body
        matrix = scipy.sparse.load_npz(io.BytesIO(body))
        assert matrix.format == "csr"
        assert np.array_equal(matrix.toarray(), compute_expected_tally()[rows])


def test_repeated_vote_is_acknowledged_again(peer):
    vote = generate_vote(0)
    expected = {"round": 1, "attempt": 1, "peer": 0, "digest": hashlib.sha256(vote).hexdigest()}
    assert peer.put_vote(1, vote).parse_json() == expected


def test_decisions_form_a_hash_chain_from_the_genesis(peer):
    previous = peer.get_resource("/v1/genesis").body
    assert hashlib.sha256(previous).hexdigest() == peer.get_status()["genesis_digest"]
    for height in (1, 2):
        decision = peer.get_resource(f"/v1/decisions/{height}").body
        assert hashlib.sha256(previous).digest() in decision
        previous = decision


def test_metrics(peer):
    families = text_string_to_metric_families(peer.get_resource("/metrics").body.decode())
    values = {sample.name: sample.value for family in families for sample in family.samples}
    assert values["tallynet_final_rounds_total"] == 1
    assert values["tallynet_aborted_attempts_total"] == 0
    assert values["tallynet_sent_bytes_total"] > 0
    assert values["tallynet_connections"] > 0
    assert "tallynet_marks_total" in values


def test_invalid_reads(peer):
    expected_errors = {
        "/v1/rounds/3": (404, "round_not_open"),
        f"/v1/rounds/{'9' * 18}": (404, "round_not_open"),
        "/v1/rounds/2/labels": (404, "not_final"),
        "/v1/rounds/2/tally?timeout=0.01": (404, "not_final"),
        "/v1/decisions/3": (404, "not_decided"),
        f"/v1/decisions/{'9' * 18}": (404, "not_decided"),
        "/v1/unknown%ff%00": (404, "unknown_route"),
        "/v1/rounds/1/vote": (405, "method_not_allowed"),
    }
    invalid_targets = [
        *(f"/v1/rounds/{text}" for text in ("0", "-1", "1.5", "x", "%C2%B2", "%ff", "9" * 5_000)),
        *(f"/v1/rounds/1?timeout={text}" for text in ("nan", "inf", "-1", "1e99", "x", "%00")),
        *(f"/v1/rounds/1/tally?{text}" for text in ("start=-1", "stop=201", "start=5&stop=4")),
        "/v1/rounds/1/tally?start=1&start=2",
    ]
    expected_errors |= dict.fromkeys(invalid_targets, (400, "invalid_parameter"))
    for target, expected_error in expected_errors.items():
        assert peer.get_resource(target).get_error() == expected_error, target


def test_invalid_votes_have_no_effect(peer):
    vote = generate_vote(9)
    for round_number, body, expected_error in [
        (2, b"", (400, "wrong_length")),
        (2, vote + b"\0", (400, "wrong_length")),
        (2, bytes(MAX_BODY_BYTES + 1), (413, "body_too_large")),
        (2, vote[4:] + CLASS_COUNT.to_bytes(4, "little"), (422, "class_out_of_range")),
        (1, vote, (409, "already_voted")),
        (3, vote, (409, "round_not_open")),
    ]:
        assert peer.put_vote(round_number, body).get_error() == expected_error
    reply = peer.send_request("PUT", "/v1/rounds/2/vote", vote, **{"Content-Encoding": "gzip"})
    assert reply.status == 400
    assert peer.get_status()["progress"]["vote_count"] == 0


def test_invalid_membership_requests(peer):
    for body in (b"", b"[", b"{}", b'{"\xff": 1}', b'{"removals": [["x"]]}', b"[" * 100_000):
        assert peer.send_request("POST", "/v1/membership", body).get_error()[1] == "invalid_body"
    for index, expected_status in ((1, 422), (-1, 400), (10**30, 400)):
        body = msgspec.json.encode({"removals": [Removal(index, bytes(64))]})
        assert peer.send_request("POST", "/v1/membership", body).status == expected_status


def test_peer_without_a_quorum_is_catching_up(prepare_network):
    _, (peer, *_) = prepare_network(3)
    peer.start()
    peer.wait_for_state("catching_up")
    for suffix in ("", "/labels", "/tally?timeout=0.01"):
        assert peer.get_resource(f"/v1/rounds/1{suffix}").get_error() == (503, "catching_up")
    assert peer.put_vote(1, generate_vote(0), "?timeout=0").get_error() == (503, "catching_up")


def test_vote_is_pending_without_a_quorum_and_holds_the_slot(prepare_network):
    _, peers = prepare_network(3)
    start_peers(peers)
    for peer in peers[1:]:
        peer.kill()
    assert peers[0].put_vote(1, generate_vote(0), "?timeout=0.1").status == 202
    assert peers[0].put_vote(1, generate_vote(1)).get_error() == (409, "already_voted")


def test_vote_after_the_final_round_is_refused(prepare_network):
    _, peers = prepare_network(3, straggler_timeout_seconds=0.2)
    start_peers(peers)
    run_round(peers[:2], 1)
    assert peers[2].get_resource(f"/v1/rounds/1{WAIT}").parse_json()["participants"] == [0, 1]
    assert peers[2].put_vote(1, generate_vote(2)).get_error() == (409, "round_closed")


def test_tally_expires_after_the_retention(prepare_network):
    _, peers = prepare_network(1, retained_round_count=1)
    start_peers(peers)
    for round_number in (1, 2):
        run_round(peers, round_number)
    assert peers[0].get_resource("/v1/rounds/1/tally").get_error() == (410, "expired")
    assert peers[0].get_resource("/v1/rounds/2/tally").status == 200
    assert peers[0].get_resource("/v1/rounds/1/labels").status == 200


@pytest.mark.parametrize("percent", [60, 75])  # the quorum falls to 2, or stays 3
def test_signed_removal_takes_effect(prepare_network, percent):
    network, peers = prepare_network(4, straggler_timeout_seconds=0.2, quorum_percent=percent)
    start_peers(peers)
    body = msgspec.json.encode({"removals": [network.sign_removal(3)]})
    assert peers[0].send_request("POST", "/v1/membership", body).status == 202

    def is_removed_after_next_round():
        run_round_with_stragglers(peers[:3], peers[0].get_status()["last_final_round"] + 1, 0.2)
        return peers[0].get_status()["registered_count"] == 3

    wait_until(is_removed_after_next_round)


def test_offer_of_http_2_is_ignored(peer):
    headers = {"Connection": "Upgrade, HTTP2-Settings", "Upgrade": "h2c", "HTTP2-Settings": "AAEA"}
    assert peer.send_request("PUT", "/v1/rounds/1/vote", generate_vote(0), **headers).status == 200


def test_malformed_body_does_not_stop_the_peer(peer):
    head = format_request("PUT", "/v1/rounds/2/vote")
    with peer.open_socket() as client:
        client.sendall(head.replace(b"Content-Length: 0", b"Transfer-Encoding: chunked") + b"x\r\n")
        assert b"invalid_body" in client.makefile("rb").read()
    assert peer.get_status()["state"] == "ready"


def test_vote_that_arrives_in_chunks_is_reassembled(peer):
    vote = generate_vote(0)
    chunks = (vote[offset : offset + 7] for offset in range(0, len(vote), 7))
    assert peer.put_vote(1, chunks).parse_json()["digest"] == hashlib.sha256(vote).hexdigest()


def test_disconnected_clients_leave_no_request_behind(prepare_network):
    _, [peer] = prepare_network(1)
    peer.start(PRINT_REQUEST_COUNT_ON_SIGNAL)
    peer.wait_for_state()
    long_poll = format_request("GET", "/v1/rounds/1/labels?timeout=3600")
    incomplete_vote = format_request("PUT", "/v1/rounds/1/vote", 4 * PROBE_COUNT) + bytes(8)

    def has_request_count(expected_count):
        peer.log_lines.clear()
        peer.process.send_signal(signal.SIGUSR1)
        wait_until(lambda: peer.has_logged("requests="))
        return peer.has_logged(f"requests={expected_count}\n")

    with peer.open_socket() as first, peer.open_socket() as second:
        first.sendall(long_poll)
        second.sendall(incomplete_vote)
        wait_until(lambda: has_request_count(2))
    wait_until(lambda: has_request_count(0))
    with peer.open_socket() as client:  # the answers to pipelined requests have no receiver
        client.sendall(long_poll * 3)
    run_round([peer], 1)
    wait_until(lambda: has_request_count(0))


def test_metrics_without_a_free_file_descriptor_do_not_stop_the_peer(prepare_network):
    _, [peer] = prepare_network(1)
    peer.start()
    peer.wait_for_state()
    with peer.open_socket() as client:
        client.sendall(format_request("HEAD", "/v1/status"))
        client.recv(4_096)
        limits = resource.prlimit(peer.process.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(peer.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        client.sendall(format_request("GET", "/metrics"))
        assert client.recv(4_096).startswith(b"HTTP/1.1 503")
        resource.prlimit(peer.process.pid, resource.RLIMIT_NOFILE, limits)

    assert peer.get_resource("/metrics").status == 200
