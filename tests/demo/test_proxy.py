import gc
import socket
import struct

import pytest

from tallynet.demo.network import MINORITY_HOST
from tallynet.demo.proxy import Route, run_proxies
from tallynet.errors import OperatorError

HOST = "127.0.0.1"
TIMEOUT_SECONDS = 30


def test_cut_holds_only_traffic_between_hosts_and_heal_delivers_it(free_ports):
    route = Route(HOST, *free_ports[:2])

    def connect_from(host):
        client = socket.create_connection((HOST, route.port), TIMEOUT_SECONDS, (host, 0))
        return client, server.accept()[0]

    with socket.create_server((HOST, route.target_port)) as server, run_proxies([route]) as proxies:
        local_client, local_target = connect_from(HOST)
        remote_client, remote_target = connect_from(MINORITY_HOST)
        with local_client, local_target, remote_client, remote_target:
            proxies.cut_network()
            remote_client.sendall(b"request")
            remote_client.shutdown(socket.SHUT_WR)
            remote_target.sendall(b"response")
            for _ in range(10):  # each exchange lets the proxy handle all earlier data
                local_client.sendall(b"local")
                assert local_target.recv(100) == b"local"
            for endpoint in (remote_client, remote_target):
                endpoint.setblocking(False)
                with pytest.raises(BlockingIOError):
                    endpoint.recv(100)
                endpoint.settimeout(TIMEOUT_SECONDS)

            proxies.heal_network()
            assert remote_client.recv(100) == b"response"
            assert [remote_target.recv(100), remote_target.recv(100)] == [b"request", b""]


def test_connection_survives_a_garbage_collection_after_a_reset_by_its_client(free_ports, caplog):
    route = Route(HOST, *free_ports[:2])
    with socket.create_server((HOST, route.target_port)) as server, run_proxies([route]):
        with socket.create_connection((HOST, route.port), TIMEOUT_SECONDS) as client:
            target, _ = server.accept()
            client.sendall(b"request")
            assert target.recv(100) == b"request"
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        with target:
            assert target.recv(100) == b""
            with socket.create_connection((HOST, route.port), TIMEOUT_SECONDS):
                server.accept()[0].close()  # the proxy has handled all earlier events
            gc.collect()
    assert caplog.messages == []


def test_occupied_port_is_named():
    with socket.create_server((HOST, 0)) as server:
        port = server.getsockname()[1]
        message = f"cannot listen on {HOST}:{port}"
        with pytest.raises(OperatorError, match=message), run_proxies([Route(HOST, port, port)]):
            pass
