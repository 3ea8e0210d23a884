"""The Python client against real peers, and against a server that is not a peer."""

import http.server
import pickle
import subprocess
import sys
import threading

import numpy as np
import pytest

from tallynet import client as api
from tallynet.client import Client
from tallynet.cluster.launcher import start_cluster
from tallynet.tally.histogram import count_votes
from tests.cluster.support import (
    CLASS_COUNT,
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    compute_expected_labels,
    create_clients,
    generate_vote,
    submit_votes,
)


def test_round_gives_typed_results(create_running_cluster):
    cluster = create_running_cluster(3)
    client = Client.from_peer_directory(cluster.directory / "peers/0002")
    status = client.get_status()
    assert (status.peer, status.state, status.probe_count) == (2, "ready", PROBE_COUNT)
    assert client.get_genesis().compute_digest().hex() == status.genesis_digest
    assert client.get_record(1).state == "open"

    acknowledgements = submit_votes(create_clients(cluster), 1)
    assert [(a.round, a.peer) for a in acknowledgements] == [(1, 0), (1, 1), (1, 2)]
    labels = client.get_labels(1, HANG_TIMEOUT_SECONDS)
    np.testing.assert_array_equal(labels, compute_expected_labels(1, range(3)))
    assert client.get_record(1).participants == [0, 1, 2]
    with pytest.raises(api.NoCountsError):
        client.get_count_exponents(1)
    expected_tally = count_votes(np.stack([generate_vote(1, index) for index in range(3)]), 0)
    assert client.get_tally(1) == expected_tally
    assert client.get_tally(1, 5, 9) == expected_tally.select_rows(5, 9)
    assert client.get_tally(1, 5, 5) == expected_tally.select_rows(5, 5)
    assert client.submit_vote(1, generate_vote(1, 2).tolist()) == acknowledgements[2]
    assert "# TYPE" in client.get_metrics()


def test_refusals_have_their_own_types(create_running_cluster):
    cluster = create_running_cluster(2, retained_round_count=1)
    clients = create_clients(cluster)
    client, vote, other_vote = clients[0], generate_vote(1, 0), generate_vote(1, 9)
    with pytest.raises(api.UnauthorizedError):
        Client(client.api_url, cluster.peers[1].api_token).get_status()
    with pytest.raises(api.InvalidVoteError, match="expected 800"):
        client.submit_vote(1, vote[1:])
    with pytest.raises(api.InvalidVoteError, match=f"is {CLASS_COUNT}"):
        client.submit_vote(1, np.full(PROBE_COUNT, CLASS_COUNT))
    with pytest.raises(api.WrongTaskError):
        client.submit_vote(1, vote, task_digest="ab")
    with pytest.raises(api.ApiError, match="timeout is '-1'"):
        client.submit_vote(1, vote, timeout=-1)
    with pytest.raises(api.RoundNotOpenError):
        client.submit_vote(3, vote, timeout=0)
    with pytest.raises(api.NotFinalError):
        client.get_labels(1)
    with pytest.raises(api.VotePendingError):
        client.submit_vote(1, vote, timeout=0)
    with pytest.raises(api.AlreadyVotedError):
        client.submit_vote(1, other_vote)
    for round_number in (1, 2, 3):
        submit_votes(clients, round_number)
    client.get_labels(3, HANG_TIMEOUT_SECONDS)
    with pytest.raises(api.ExpiredError):
        client.get_tally(1)


def test_peer_without_a_quorum_is_catching_up(create_stopped_cluster):
    cluster = create_stopped_cluster(3)
    start_cluster(cluster.select_peers([0]), wait_until_ready=False)
    clients = create_clients(cluster)
    with pytest.raises(api.CatchingUpError) as raised:
        clients[0].get_labels(1)
    assert pickle.loads(pickle.dumps(raised.value)).http_status == 503
    with pytest.raises(api.PeerUnreachableError):
        clients[1].get_status()


def test_response_of_another_server_is_invalid():
    with http.server.HTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        with pytest.raises(api.InvalidResponseError):
            Client(api.format_api_url(server.server_port), "token").get_status()


@pytest.mark.parametrize("url", ["127.0.0.1:1", "https://127.0.0.1:1", "http://127.0.0.1:1/v1"])
def test_invalid_url_is_refused(url):
    with pytest.raises(api.ClientError, match="expected http://HOST:PORT"):
        Client(url, "token")


@pytest.mark.parametrize("vote", [[1.0], [True], ["1"], [[1]], 1, [2**31], [2**64 - 1]])
def test_conversion_never_changes_a_vote(vote):
    with pytest.raises(api.InvalidVoteError):
        api.convert_vote(vote)


def test_import_loads_no_server_library():
    program = "import sys, tallynet.client; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert not {"cryptography", "scipy", "sqlite3", "h11"}.intersection(modules)
