"""A phone does not cancel an upload that advances."""

import contextlib
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tallynet.phone.platform import HttpRequest
from tallynet.phone.transport import HttpsTransport
from tests.cluster.support import HANG_TIMEOUT_SECONDS

BLOCK_BYTES, BLOCK_COUNT, BLOCK_SECONDS, SOCKET_TIMEOUT_SECONDS = 8192, 60, 0.1, 4


@pytest.mark.xfail(strict=True, reason="devices-8: one socket timeout covers the whole body")
def test_socket_timeout_does_not_limit_the_whole_upload(network, tmp_path):
    def read_slowly():
        with context.wrap_socket(listener.accept()[0], server_side=True) as link:
            with link.makefile("rb") as reader:
                while reader.readline().strip():
                    pass
                for _ in range(BLOCK_COUNT):
                    reader.read(BLOCK_BYTES)
                    time.sleep(BLOCK_SECONDS)
            link.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(tmp_path / "tls.pem")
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

        assert transport.send_request(request) == (200, b"")
