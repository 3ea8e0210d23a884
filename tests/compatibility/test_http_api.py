"""A client of docs/http-api.md in release 0.1.0, with nothing from tallynet."""

import hashlib
import http.client
import io
import itertools
import json
import re
from functools import partial

import numpy as np
import scipy.sparse

from tests.cluster.support import HANG_TIMEOUT_SECONDS

STATUS_FIELDS = """peer state last_final_round first_missing_round attempt height registered_count
    proposer cell cell_leader progress probe_count class_count averaged_probe_count task_digest
    genesis_digest storage_error"""
RECORD_FIELDS = """round attempt state aborted_attempts registered_count participants cohorts
    labels_digest tally_digest tally_part_starts tally_digest_radix height decision_hash progress"""
METRIC_NAMES = """ready storage_failing attempt votes quorum registered_peers final_rounds_total
    aborted_attempts_total connections handshakes_total connection_failures_total sent_bytes_total
    received_bytes_total sent_frames_total received_frames_total commits_total marks_total"""
WAIT = f"?timeout={HANG_TIMEOUT_SECONDS}"


def send_request(peer, method, path, body=None):
    connection = http.client.HTTPConnection(peer["api_url"].removeprefix("http://"))
    try:
        connection.request(method, path, body, {"Authorization": f"Bearer {peer['api_token']}"})
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


def get_body(peer, path):
    status, body = send_request(peer, "GET", path)
    assert status == 200, body
    return body


def get_error(peer, method, path, body=None):
    status, body = send_request(peer, method, path, body)
    error = json.loads(body)["error"]
    assert error["message"]
    return status, error["code"]


def encode_vector(*values):
    return np.array(values, "<i4").tobytes()


def compute_digest(data):
    return hashlib.sha256(data).hexdigest()


def compute_tally_digest(tally, record):
    digests = []
    for start, stop in itertools.pairwise([*record["tally_part_starts"], tally.shape[0]]):
        part = tally[start:stop]
        values = np.r_[start, stop - start, np.diff(part.indptr), part.indices, part.data]
        digests.append(hashlib.sha256(values.astype("<u4").tobytes()).digest())
    radix = record["tally_digest_radix"]
    while True:
        groups = [digests[index : index + radix] for index in range(0, len(digests), radix)]
        digests = [hashlib.sha256(b"".join(group)).digest() for group in groups]
        if len(digests) == 1:
            return digests[0].hex()


def check_errors_of_open_round(peer):
    """`peer` has voted in round 1, which is not final."""
    request = partial(get_error, peer)
    vote = encode_vector(0, 0, 0)
    assert request("PUT", "/v1/rounds/1/vote", vote) == (409, "already_voted")
    assert request("PUT", "/v1/rounds/2/vote", vote) == (409, "round_not_open")
    assert request("PUT", "/v1/rounds/1/vote", vote[:4]) == (400, "wrong_length")
    assert request("PUT", "/v1/rounds/1/vote", encode_vector(0, 0, 4)) == (
        422,
        "class_out_of_range",
    )
    assert request("GET", "/v1/rounds/0") == (400, "invalid_parameter")
    assert request("GET", "/v1/rounds/2") == (404, "round_not_open")
    assert request("GET", "/v1/rounds/1/labels") == (404, "not_final")
    assert request("GET", "/v1/rounds/1/tally") == (404, "not_final")
    assert request("GET", "/v1/decisions/1000") == (404, "not_decided")
    assert request("GET", "/v1/absent") == (404, "unknown_route")
    assert request("POST", "/v1/status") == (405, "method_not_allowed")
    removals = json.dumps({"removals": [[1, "A" * 86 + "=="]]})
    assert request("POST", "/v1/membership", removals) == (422, "invalid_signature")
    assert get_error(peer | {"api_token": "wrong"}, "GET", "/v1/status") == (401, "unauthorized")


def check_hash_chain(peer, status, record):
    previous_digest = compute_digest(get_body(peer, "/v1/genesis"))
    assert previous_digest == status["genesis_digest"]
    for height in range(1, record["height"] + 1):
        decision = get_body(peer, f"/v1/decisions/{height}")
        assert bytes.fromhex(previous_digest) in decision
        previous_digest = compute_digest(decision)
    assert previous_digest == record["decision_hash"]


def test_round_has_the_documented_answers(create_running_cluster):
    cluster = create_running_cluster(2, probe_count=3, class_count=4)
    first, second = json.loads((cluster.directory / "cluster.json").read_text())["peers"]
    status = json.loads(get_body(first, "/v1/status"))
    assert status.keys() >= set(STATUS_FIELDS.split())
    assert status["progress"].keys() >= {"vote_count", "quorum", "reachable_count", "reason"}
    assert (status["state"], status["last_final_round"]) == ("ready", 0)

    vote = encode_vector(3, 2, -1)
    http_status, body = send_request(first, "PUT", f"/v1/rounds/1/vote{WAIT}", vote)
    assert http_status == 200
    expected = {"round": 1, "attempt": 1, "peer": 0, "digest": compute_digest(vote)}
    assert json.loads(body).items() >= expected.items()
    check_errors_of_open_round(first)
    send_request(second, "PUT", f"/v1/rounds/1/vote{WAIT}", encode_vector(3, 1, -1))

    labels = get_body(first, f"/v1/rounds/1/labels{WAIT}")
    assert labels == encode_vector(3, 1, -1)
    record = json.loads(get_body(first, "/v1/rounds/1"))
    assert record.keys() >= set(RECORD_FIELDS.split())
    assert (record["state"], record["participants"]) == ("final", [0, 1])
    assert record["labels_digest"] == compute_digest(labels)
    tally = scipy.sparse.load_npz(io.BytesIO(get_body(first, f"/v1/rounds/1/tally{WAIT}")))
    assert tally.toarray().tolist() == [[0, 0, 0, 2], [0, 1, 1, 0], [0, 0, 0, 0]]
    assert record["tally_digest"] == compute_tally_digest(tally, record)
    check_hash_chain(first, status, record)

    assert json.loads(get_body(first, "/v1/openapi.json"))["openapi"].startswith("3.1")
    metrics = get_body(first, "/metrics").decode()
    assert set(re.findall(r"# TYPE tallynet_(\w+)", metrics)) >= set(METRIC_NAMES.split())
    log_lines = (cluster.directory / "logs/0000.log").read_text().splitlines()
    events = [json.loads(line) for line in log_lines]
    assert all(event.keys() >= {"time", "level", "peer", "event"} for event in events)
    assert {"started", "state_changed"} <= {event["event"] for event in events}
