"""`Client` keeps one deadline, raises only its own errors, and trusts no relay."""

import contextlib
import json
import math
import shutil
import socket
import subprocess
import sys
import threading
import time
from urllib.parse import urlsplit

import pytest

from tallynet import client as api
from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.processes import stop_cluster
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    create_clients,
    submit_votes,
    wait_until,
)
from tests.docs.support import REPOSITORY_ROOT, read_code_blocks
from tests.proof_server import TOKEN, create_valid_proof, run_server


@contextlib.contextmanager
def run_relay(address, target_port):
    """Yield the port of a TCP relay to the peer, and the bytes that clients have sent to it."""
    uploads = bytearray()

    def copy_stream(source, destination, record):
        with contextlib.suppress(OSError), source:
            while data := source.recv(2**16):
                record.extend(data)
                destination.sendall(data)

    def accept_clients():
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                peer = socket.create_connection(("127.0.0.1", target_port))
                for arguments in ((client, peer, uploads), (peer, client, bytearray())):
                    threading.Thread(target=copy_stream, args=arguments, daemon=True).start()

    with socket.create_server(address) as listener:
        threading.Thread(target=accept_clients, daemon=True).start()
        yield listener.getsockname()[1], uploads
        listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("host", ["localhost", "127.0.0.2", "127.0.0.1"])
def test_relay_gets_no_token(create_running_cluster, monkeypatch, host):
    (peer,) = create_running_cluster(1).peers
    port, resolve = urlsplit(peer.api_url).port, socket.getaddrinfo
    monkeypatch.setattr(  # as if `localhost` had another address first
        socket,
        "getaddrinfo",
        lambda name, *rest: resolve("127.0.0.2" if name == "localhost" else name, *rest),
    )
    address = (host, 0) if host == "127.0.0.1" else ("127.0.0.2", port)
    with run_relay(address, port) as (relay_port, uploads):
        if host == "localhost":
            assert api.Client(f"http://localhost:{port}", peer.api_token).get_status().peer == 0
        else:
            with pytest.raises(api.ClientError, match=r"expected http|forwards to another port"):
                api.Client(f"http://{host}:{relay_port}", peer.api_token).get_status()
    assert peer.api_token.encode() not in uploads


def test_proof_and_request_share_one_deadline(monkeypatch):
    read_time, offsets = time.monotonic, []

    def create_late_proof(challenge):
        offsets.append(100)  # the proof uses up `timeout` and `response_timeout`
        return create_valid_proof(challenge)

    monkeypatch.setattr(time, "monotonic", lambda: read_time() + sum(offsets))
    with (
        run_server(create_late_proof) as (client, _),
        pytest.raises(api.PeerUnreachableError, match="timed out"),
    ):
        client.get_labels(1, timeout=10)


@pytest.mark.parametrize("timeout", [math.inf, math.nan, 1e300, None, "1"])
def test_invalid_timeout_is_a_client_error_without_an_effect(create_running_cluster, timeout):
    client = create_running_cluster(1).peers[0].create_client()
    with pytest.raises(api.ClientError, match="timeout is"):
        client.submit_vote(1, [0] * PROBE_COUNT, timeout)
    with pytest.raises(api.ClientError, match="timeout is"):
        client.get_tally(1, timeout=timeout)
    assert client.get_status().vote == "none"


def test_invalid_arguments_are_client_errors(tmp_path):
    url = api.format_api_url(1)
    for arguments in ([url, TOKEN, None], [url, TOKEN, -1], [url, None], ["http://[", TOKEN]):
        with pytest.raises(api.ClientError, match="expected"):
            api.Client(*arguments)
    with pytest.raises(api.ClientError, match=r"peer\.json"):
        api.Client.from_peer_directory(tmp_path)
    for call in (
        lambda: api.Client(url, "wörter\n"),
        lambda: api.Client.from_peer_directory(None),
        lambda: api.Client(url, TOKEN).get_labels(1, timeout=10**400),
        lambda: api.Client(url, TOKEN).get_tally(1, permission="\ud800"),
    ):
        with pytest.raises(api.ClientError, match=r"expected|argument"):
            call()


@pytest.mark.parametrize("language", ["python", "node"])
def test_example_takes_its_round_from_a_ready_peer(create_running_cluster, tmp_path, language):
    if language == "node" and shutil.which("node") is None:
        pytest.skip("needs Node.js")
    cluster = create_running_cluster(5)
    clients, others = create_clients(cluster), cluster.select_peers(range(1, 5))
    stop_cluster(cluster.select_peers([0]))
    submit_votes({index: clients[index] for index in range(1, 5)}, 1)
    clients[1].get_labels(1, HANG_TIMEOUT_SECONDS)
    stop_cluster(others)
    start_cluster(cluster.select_peers([0]), wait_until_ready=False)
    (tmp_path / "network").symlink_to(cluster.directory)
    command = [sys.executable, "-c", read_code_blocks("docs/python-client.md")[0][1]]
    if language == "node":
        command = ["node", REPOSITORY_ROOT / "examples/http_client.mjs", "network/cluster.json"]
        command += ["0"] * (1 + PROBE_COUNT)
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as process:
        try:
            time.sleep(2)  # it reads the status of a peer that knows no final round
            start_cluster(others, timeout_seconds=HANG_TIMEOUT_SECONDS)
            wait_until(lambda: process.poll() is not None or clients[0].get_status().vote != "none")
            assert process.poll() is None
            submit_votes({index: clients[index] for index in range(1, 5)}, 2)
            output = process.communicate(timeout=HANG_TIMEOUT_SECONDS)[0]
        finally:
            process.kill()
    assert process.returncode == 0
    assert 0 in clients[0].get_record(2).participants
    assert language == "python" or json.loads(output)["round"] == 2
