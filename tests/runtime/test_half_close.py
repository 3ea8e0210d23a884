"""api-173: a half-close counts as a close."""

import os
import signal
import socket

from tests.cluster.support import wait_until
from tests.runtime.processes import format_request, generate_vote, read_agreed_labels


def test_half_close_ends_a_wait_and_withdraws_no_vote(prepare_network):
    _, (first, second) = prepare_network(2)
    for peer in (first, second):
        peer.start()
    for peer in (first, second):
        peer.wait_for_state()
    vote = generate_vote(0)
    second.process.send_signal(signal.SIGSTOP)
    os.waitpid(second.process.pid, os.WUNTRACED)
    try:
        with first.open_socket() as client:
            client.sendall(
                format_request("PUT", "/v1/rounds/1/vote?timeout=3600", len(vote)) + vote
            )
            wait_until(lambda: first.get_status()["vote"] == "pending")
            client.shutdown(socket.SHUT_WR)
            assert client.recv(1) == b""
        assert first.get_status()["vote"] == "pending"
    finally:
        second.process.send_signal(signal.SIGCONT)
    assert second.put_vote(1, generate_vote(1)).status == 200
    read_agreed_labels([first, second], 1)
    assert first.get_resource("/v1/rounds/1").parse_json()["participants"] == [0, 1]
    assert first.put_vote(1, vote).status == 200
