"""Clusters on loopback, votes, and a naive tally to compare results with."""

import contextlib
import http.client
import random
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from click.testing import CliRunner

from tallynet.cli.main import main
from tallynet.client import PeerUnreachableError
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.processes import find_peer_processes, stop_cluster
from tallynet.cluster.roster import LOOPBACK_HOST, build_loopback_roster
from tallynet.protocol.genesis import Settings

HANG_TIMEOUT_SECONDS = 120  # ends a test that would otherwise hang; no assertion depends on it
PROBE_COUNT = 200
CLASS_COUNT = 7
TALLYNET_COMMAND = (sys.executable, "-m", "tallynet")
PORTS_PER_BLOCK = 32
# Below the ephemeral range, so that no outbound connection takes the port of a stopped peer.
BLOCK_STARTS = range(24_000, 32_000, PORTS_PER_BLOCK)


@contextlib.contextmanager
def reserve_ports():
    """Yield free ports. A socket on the port before them excludes other test processes."""
    for first_port in random.SystemRandom().sample(BLOCK_STARTS, len(BLOCK_STARTS)):
        ports = range(first_port + 1, first_port + PORTS_PER_BLOCK)
        with contextlib.ExitStack() as stack:
            try:
                stack.enter_context(socket.create_server((LOOPBACK_HOST, first_port)))
                for port in ports:
                    socket.create_server((LOOPBACK_HOST, port)).close()
            except OSError:
                continue
            yield ports
            return
    raise RuntimeError(f"no block of {PORTS_PER_BLOCK} ports is free")


@contextlib.contextmanager
def create_test_cluster(directory, peer_count, **settings):
    """By default, a round waits for every reachable peer, so its participants are predictable."""
    defaults = {
        "probe_count": PROBE_COUNT,
        "class_count": CLASS_COUNT,
        "straggler_timeout_seconds": HANG_TIMEOUT_SECONDS,
    }
    with reserve_ports() as ports:
        roster = build_loopback_roster(peer_count, ports[0], ports[-peer_count])
        cluster = create_cluster(directory, roster, Settings(**defaults | settings))
        try:
            yield cluster
        finally:
            stop_cluster(cluster)


def run_command(*arguments, exit_code=0):
    """Run `tallynet` in this process and return its output. A traceback fails the test."""
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result.output


def wait_until(condition):
    """Return the first true result of `condition`."""
    deadline = time.monotonic() + HANG_TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.05)
    return result


def get_processes(cluster):
    return dict(find_peer_processes(cluster))


def create_clients(cluster):
    return {peer.index: peer.create_client() for peer in cluster.peers}


def generate_vote(round_number, peer_index):
    generator = np.random.default_rng([round_number, peer_index])
    return generator.integers(-1, CLASS_COUNT, PROBE_COUNT, dtype=np.int32)


def submit_votes(clients, round_number):
    """Vote through each of `clients`, a dictionary by peer index. Return the acknowledgements."""

    def submit_vote(index):
        client = clients[index]
        if round_number > 1:
            client.get_labels(round_number - 1, HANG_TIMEOUT_SECONDS)
        vote = generate_vote(round_number, index)
        return client.submit_vote(round_number, vote, HANG_TIMEOUT_SECONDS)

    with ThreadPoolExecutor(len(clients)) as executor:
        return list(executor.map(submit_vote, clients))


def run_rounds_until(clients, condition):
    """Finalize rounds until `condition` holds for the status of peer 0. Return the last record."""
    deadline = time.monotonic() + HANG_TIMEOUT_SECONDS  # a join takes seconds, or dozens of rounds
    while time.monotonic() < deadline:
        round_number = clients[0].get_status().last_final_round + 1
        submit_votes(clients, round_number)
        record = clients[0].get_record(round_number, HANG_TIMEOUT_SECONDS)
        if condition(clients[0].get_status()):
            return record
    raise AssertionError("the condition did not become true")


def read_state(client):
    try:
        return client.get_status().state
    except PeerUnreachableError:
        return None


def compute_expected_counts(round_number, participants):
    counts = np.zeros((PROBE_COUNT, CLASS_COUNT), np.int64)
    for index in participants:
        for probe, class_index in enumerate(generate_vote(round_number, index)):
            if class_index >= 0:
                counts[probe, class_index] += 1
    return counts


def compute_expected_labels(round_number, participants):
    counts = compute_expected_counts(round_number, participants)
    return np.where(counts.any(axis=1), counts.argmax(axis=1), -1)


def request_over_socket(socket_path, token, path, vote=None):
    """Return the status and the body of an API request, or None if no peer listens."""
    with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        body = None if vote is None else vote.astype("<i4").tobytes()
        try:
            connection.sock.connect(str(socket_path))
            headers = {"Authorization": f"Bearer {token}"}
            connection.request("GET" if vote is None else "PUT", path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (ConnectionError, FileNotFoundError):
            return None
