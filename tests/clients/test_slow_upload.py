"""A phone does not cancel an upload that advances."""

import contextlib
import socket
import ssl
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from tallynet.phone.platform import HttpRequest, ServerError
from tallynet.phone.transport import HttpsTransport
from tests.clients.mock_network import TASK, generate_vector
from tests.clients.phones import JavaPhone
from tests.cluster.support import HANG_TIMEOUT_SECONDS

BLOCK_BYTES, BLOCK_COUNT, BLOCK_SECONDS, SOCKET_TIMEOUT_SECONDS = 8192, 60, 0.1, 4


def send_upload(network, directory, block_seconds, answer_delay_seconds=0):
    """The server reads a block in `block_seconds`. It hurries once the phone has given up."""

    def read_slowly():
        with context.wrap_socket(listener.accept()[0], server_side=True) as link:
            with link.makefile("rb") as reader:
                while reader.readline().strip():
                    pass
                for _ in range(BLOCK_COUNT):
                    reader.read(BLOCK_BYTES)
                    is_finished.wait(block_seconds)
            is_finished.wait(answer_delay_seconds)
            link.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    is_finished = threading.Event()
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(directory / "tls.pem")
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        ThreadPoolExecutor(1) as executor,
        contextlib.closing(HttpsTransport()) as transport,
    ):
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BLOCK_BYTES)
        listener.settimeout(HANG_TIMEOUT_SECONDS)
        executor.submit(read_slowly)
        url, body = (
            f"https://127.0.0.1:{listener.getsockname()[1]}",
            bytes(BLOCK_BYTES * BLOCK_COUNT),
        )
        timeouts = HANG_TIMEOUT_SECONDS, SOCKET_TIMEOUT_SECONDS
        request = HttpRequest(url, "vote", {}, body, network.server_list.tls_root, *timeouts)
        try:
            return transport.send_request(request)
        finally:
            is_finished.set()


@pytest.mark.xfail(strict=True, reason="devices-8: one socket timeout covers the whole body")
def test_socket_timeout_does_not_limit_the_whole_upload(network, tmp_path):
    assert send_upload(network, tmp_path, BLOCK_SECONDS) == (200, b"")


def test_socket_timeout_limits_the_wait_for_the_answer_to_an_upload(network, tmp_path):
    with pytest.raises(ServerError, match="timed out"):
        send_upload(network, tmp_path, 0, answer_delay_seconds=30)


def test_upload_that_is_too_slow_for_the_server_is_cancelled(network, tmp_path):
    with pytest.raises(ServerError, match="timed out"):
        send_upload(network, tmp_path, 5 * BLOCK_SECONDS)


@contextlib.contextmanager
def run_slow_proxy(target_port, bytes_per_second):
    """Yield its port. It limits only the direction to `target_port`, in each connection."""

    def forward_data(source, destination, rate):
        with contextlib.suppress(OSError), source:
            while data := source.recv(1024):
                destination.sendall(data)
                time.sleep(len(data) / rate)

    def accept_connections():
        with contextlib.suppress(OSError):
            while client := listener.accept()[0]:
                server = socket.create_connection(("127.0.0.1", target_port))
                for arguments in ((client, server, bytes_per_second), (server, client, 1e9)):
                    threading.Thread(target=forward_data, args=arguments, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        threading.Thread(target=accept_connections, daemon=True).start()
        try:
            yield listener.getsockname()[1]
        finally:
            listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.xfail(strict=True, reason="devices-8: Java cannot see the progress of an upload")
def test_java_phone_sends_a_slow_vote_once(network, tmp_path, java_command, run_java_phone):
    """The vote has 38 KB, and so takes 19 s."""
    network.enroll_phone(phone := JavaPhone(tmp_path / "phone", TASK, java_command, run_java_phone))
    servers = network.server_list.servers
    with run_slow_proxy(urllib.parse.urlsplit(servers[0].url).port, 2_000) as port:
        urls = (f"https://127.0.0.1:{port}/{item.index}" for item in servers)
        network.publish_list(servers=tuple(replace(s, url=next(urls)) for s in servers))
        phone.run_visit()
        phone.set_vote(1, generate_vector(50))

        assert phone.run_visit(timeout=25) == ["VOTED"]

    assert len(network.list_requests("vote")) == 1
