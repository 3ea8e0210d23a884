"""The addresses of `tallynet peer run`."""

import contextlib
import http.client
import socket
import subprocess

import pytest

from tallynet.cluster.creation import create_cluster
from tallynet.cluster.processes import build_peer_command, stop_cluster
from tallynet.cluster.roster import RosterEntry
from tallynet.protocol.genesis import Settings
from tallynet.runtime.api.server import MAX_REMOTE_CONNECTION_COUNT
from tallynet.runtime.listen_options import SocketAddress
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    read_state,
    request_over_socket,
    run_command,
    wait_until,
)


@contextlib.contextmanager
def run_peer(cluster, index, *options):
    directory = cluster.get_peer_directory(cluster.peers[index])
    with subprocess.Popen([*build_peer_command(directory), *map(str, options)]) as process:
        try:
            wait_until(lambda: read_state(cluster.peers[index].create_client()))
            yield process
        finally:
            process.kill()


def request_status_code(port, path, method="GET"):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        with contextlib.suppress(ConnectionRefusedError):
            connection.request(method, path)
            return connection.getresponse().status
        return None


@pytest.mark.parametrize(
    ("text", "expected"),
    [(":80", ("0.0.0.0", 80)), ("[::]:7000", ("::", 7000)), ("a.example:1", ("a.example", 1))],
)
def test_address_is_parsed(text, expected):
    assert SocketAddress.parse_text(text) == expected


@pytest.mark.parametrize("text", ["7000", "::1:7000", "host:", "host:0", "host:65536", "host:-1"])
def test_invalid_address_is_refused(tmp_path, text):
    assert "--listen" in run_command("peer", "run", tmp_path, "--listen", text, exit_code=2)


def test_server_binds_another_address_than_its_registered_one(tmp_path, free_ports):
    entry = RosterEntry("balancer.invalid", free_ports[0], free_ports[1])
    cluster = create_cluster(tmp_path / "network", [entry], Settings())
    with run_peer(cluster, 0, "--listen", f"127.0.0.1:{free_ports[2]}") as process:
        wait_until(lambda: read_state(cluster.peers[0].create_client()) == "ready")
        socket.create_connection(("127.0.0.1", free_ports[2])).close()
        assert stop_cluster(cluster) == 1
        assert process.wait(HANG_TIMEOUT_SECONDS) == 0


def test_metrics_address_serves_two_routes_without_a_token(create_stopped_cluster, free_ports):
    cluster, port = create_stopped_cluster(2), free_ports[0]
    with run_peer(cluster, 0, f"--metrics-listen=127.0.0.1:{port}"):
        assert wait_until(lambda: request_status_code(port, "/healthz")) == 503
        with run_peer(cluster, 1):
            wait_until(lambda: request_status_code(port, "/healthz") == 200)
        assert request_status_code(port, "/metrics") == 200
        assert request_status_code(port, "/metrics", "POST") == 405
        assert request_status_code(port, "/v1/status") == 404


def test_idle_clients_of_the_metrics_address_are_bounded(create_stopped_cluster, free_ports):
    cluster, port = create_stopped_cluster(1), free_ports[0]
    with (
        run_peer(cluster, 0, f"--metrics-listen=127.0.0.1:{port}"),
        contextlib.ExitStack() as stack,
    ):
        wait_until(lambda: request_status_code(port, "/metrics"))
        clients = [
            stack.enter_context(socket.create_connection(("127.0.0.1", port), HANG_TIMEOUT_SECONDS))
            for _ in range(MAX_REMOTE_CONNECTION_COUNT)
        ]
        assert request_status_code(port, "/metrics") == 200
        with contextlib.suppress(ConnectionResetError):
            assert clients[0].recv(1) == b""


def test_api_socket_needs_the_token_and_survives_a_kill(create_stopped_cluster, tmp_path):
    cluster, path = create_stopped_cluster(1), tmp_path / "api.sock"
    for _ in range(2):
        with run_peer(cluster, 0, "--api-socket", path):
            token = cluster.peers[0].api_token
            assert (
                wait_until(lambda token=token: request_over_socket(path, token, "/v1/status"))[0]
                == 200
            )
            assert request_over_socket(path, "other", "/v1/status")[0] == 401
            assert path.stat().st_mode & 0o777 == 0o600
