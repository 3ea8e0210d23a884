"""Peers that run inside the process of an application."""

import contextlib
import logging
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest

from tallynet.client import ClientError, PeerUnreachableError
from tallynet.cluster.launcher import start_cluster
from tallynet.embedding import EmbeddedPeer
from tallynet.errors import OperatorError
from tallynet.protocol.peer import Peer
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    compute_expected_labels,
    read_state,
    submit_votes,
    wait_until,
)

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "embedded_peer.py"


def create_peers(cluster):
    return [EmbeddedPeer(cluster.get_peer_directory(peer)) for peer in cluster.peers]


def test_peers_start_in_any_thread_and_keep_their_rounds_across_a_restart(create_stopped_cluster):
    peers = create_peers(create_stopped_cluster(3))
    for round_number in (1, 2):
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(3) as executor:
            list(executor.map(stack.enter_context, peers))
            for peer in peers:
                status = peer.wait_until_ready(HANG_TIMEOUT_SECONDS)
                assert status.last_final_round == round_number - 1
            submit_votes({index: peer.client for index, peer in enumerate(peers)}, round_number)
            for peer in peers:
                labels = peer.client.get_labels(round_number, HANG_TIMEOUT_SECONDS)
                assert list(labels) == list(compute_expected_labels(round_number, range(3)))
        assert not any(peer.is_running for peer in peers)


def test_peer_leaves_the_state_of_the_process_unchanged(create_stopped_cluster):
    (peer,) = create_peers(create_stopped_cluster(1))

    def read_settings():
        handlers = [signal.getsignal(number) for number in (signal.SIGINT, signal.SIGTERM)]
        return handlers, dict(os.environ), list(logging.getLogger().handlers)

    def read_resources():
        return set(threading.enumerate()), psutil.Process().num_fds()

    with peer:  # libuv keeps a few descriptors from its first use
        pass
    settings, (threads, descriptor_count) = read_settings(), read_resources()
    with peer:
        peer.wait_until_ready(HANG_TIMEOUT_SECONDS)
        assert read_settings() == settings
    assert read_resources()[0] <= threads
    assert read_resources()[1] <= descriptor_count
    with pytest.raises(PeerUnreachableError):
        peer.client.get_status()


def test_start_names_its_failure_and_can_be_repeated(create_stopped_cluster):
    cluster = create_stopped_cluster(1)
    (peer,), (duplicate,) = create_peers(cluster), create_peers(cluster)
    address = urlsplit(peer.client.api_url)
    with (
        socket.create_server((address.hostname, address.port)),
        pytest.raises(OperatorError, match="cannot listen"),
    ):
        peer.start()
    with peer:
        peer.start()
        with pytest.raises(OperatorError, match="is running the peer"):
            duplicate.start()
        assert (peer.is_running, duplicate.is_running) == (True, False)


def test_wait_names_the_cause_and_logs_name_the_peer(create_stopped_cluster, caplog):
    caplog.set_level(logging.INFO)
    with (
        create_peers(create_stopped_cluster(3))[1] as peer,
        pytest.raises(OperatorError, match=r"not ready after 0\.1 s: \w+"),
    ):
        peer.wait_until_ready(0.1)
    assert any(message.startswith("peer 1: started port=") for message in caplog.messages)


def test_internal_error_ends_only_the_peer_and_is_raised(create_stopped_cluster, monkeypatch):
    (peer,) = create_peers(create_stopped_cluster(1))
    peer.start()
    monkeypatch.setattr(Peer, "collect_effects", lambda _: 1 / 0)
    wait_until(lambda: not peer.is_running)
    with pytest.raises(OperatorError, match="has failed: ZeroDivisionError"):
        peer.wait_until_ready()
    monkeypatch.undo()
    with peer:
        assert peer.wait_until_ready(HANG_TIMEOUT_SECONDS).state == "ready"


def test_example_runs_again_after_its_process_is_killed(create_stopped_cluster):
    cluster = create_stopped_cluster(2)
    command = [sys.executable, EXAMPLE_PATH, cluster.get_peer_directory(cluster.peers[0]), "5"]
    with subprocess.Popen(command) as process:
        start_cluster(cluster.select_peers([1]), timeout_seconds=HANG_TIMEOUT_SECONDS)
        process.kill()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        wait_until(lambda: read_state(cluster.peers[0].create_client()) == "ready")
        client = cluster.peers[1].create_client()
        client.submit_vote(1, [-1] * PROBE_COUNT, HANG_TIMEOUT_SECONDS)
        # If the first process has voted, round 1 can be final before the second reads its status.
        with contextlib.suppress(ClientError):
            while process.poll() is None and client.get_status().last_final_round == 0:
                time.sleep(0.05)
            client.submit_vote(2, [-1] * PROBE_COUNT, timeout=0)
        output, _ = process.communicate(timeout=HANG_TIMEOUT_SECONDS)
    assert process.returncode == 0
    assert output in [f"round {number}: the first label is 5\n" for number in (1, 2)]
