"""The inputs of the stored networks, and how to run and query them through public interfaces.

The stored answers depend on these values, so never change one.
"""

import contextlib
import hashlib
import io
import json
import socket
import tempfile
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import scipy.sparse

from tallynet.client import Client
from tallynet.embedding import EmbeddedPeer
from tallynet.phone.interface import Outcome
from tests.cluster.support import HANG_TIMEOUT_SECONDS, run_command, wait_until

ARCHIVE_NAME = "networks.tar.xz"
ANSWERS_NAME = "answers.json"
REMOVAL_ARCHIVE_NAME = "removal.tar.xz"
REMOVAL_ANSWERS_NAME = "removal-answers.json"
MOVED_ARCHIVE_NAME = "moved-votes.tar.xz"
MOVED_ANSWERS_NAME = "moved-votes-answers.json"
# The genesis contains the peers' ports, so they are fixed. API ports follow at an offset.
FIRST_PORTS = {
    "cells": 20_100,
    "text": 20_200,
    "sleep": 20_300,
    "removal": 20_400,
    "aborted": 20_500,
    "repaired": 20_600,
    "gateways": 20_700,
}
API_PORT_OFFSET = 50
LOCK_TIMEOUT_SECONDS = 480  # the networks of all other formats may run first
PROBE_COUNT = 120
CLASS_COUNT = 40
WAIT = f"timeout={HANG_TIMEOUT_SECONDS}"


def compute_vote(round_number, peer_index):
    """Return a vote with agreement, ties and abstentions. It uses no random generator."""
    probes = np.arange(PROBE_COUNT, dtype=np.int32)
    is_own = (probes + peer_index) % 5 <= probes % 4
    common = probes**2 + round_number * (probes % 3 == 0)
    vote = np.where(is_own, probes * peer_index + round_number, common) % CLASS_COUNT
    return np.where((probes + round_number * peer_index) % 11 == 0, -1, vote)


@contextlib.contextmanager
def lock_ports(network_name):
    """Wait for other processes that run this network, and exclude them."""

    def bind_lock_port():
        with contextlib.suppress(OSError):
            return socket.create_server(("127.0.0.1", FIRST_PORTS[network_name] - 1))

    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    while (lock := bind_lock_port()) is None:
        assert time.monotonic() < deadline, f"another process keeps running {network_name}"
        time.sleep(0.1)
    with lock:
        yield


class Network:
    """A cluster directory. The peers that joined later are its `joined/INDEX`."""

    def __init__(self, directory):
        self.directory = directory

    def get_peer_directory(self, index):
        joined_directory = self.directory / "joined" / str(index)
        if joined_directory.exists():
            return joined_directory
        return self.directory / "peers" / f"{index:04}"

    def create_client(self, index):
        return Client.from_peer_directory(self.get_peer_directory(index))

    def start_peers(self, indices):
        joined = [index for index in indices if self.get_peer_directory(index).match("joined/*")]
        for index in joined:
            run_command("cluster", "start", self.get_peer_directory(index), "--no-wait")
        if options := [f"--peer={index}" for index in indices if index not in joined]:
            run_command("cluster", "start", self.directory, *options)
        wait_until(lambda: all(self.create_client(i).get_status().state == "ready" for i in joined))

    def stop_peers(self):
        for directory in (self.directory, *self.directory.glob("joined/*")):
            run_command("cluster", "stop", directory)

    def request_answer(self, index, path, vote=None):
        """Return the status and the content of a response, in a form that JSON can store."""
        config = json.loads((self.get_peer_directory(index) / "peer.json").read_text())
        request = urllib.request.Request(
            f"http://127.0.0.1:{config['api_port']}{path}?{WAIT}",
            None if vote is None else vote.astype("<i4").tobytes(),
            {"Authorization": f"Bearer {config['api_token']}"},
            method="GET" if vote is None else "PUT",
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(request) as response:
                body = response.read()
        except urllib.error.HTTPError as error:
            with error:
                return {"status": error.code, "code": json.load(error)["error"]["code"]}
        if response.headers.get_content_type() == "application/json":
            return {"status": response.status} | json.loads(body)
        if path.endswith("/tally"):
            body = scipy.sparse.load_npz(io.BytesIO(body)).toarray().astype("<i4").tobytes()
        return {"status": response.status, "sha256": hashlib.sha256(body).hexdigest()}

    def submit_votes(self, round_number, indices, compute_vote=compute_vote):
        """Return the acknowledgements."""

        def submit_vote(index):
            if round_number > 1:
                self.request_answer(index, f"/v1/rounds/{round_number - 1}")
            vote = compute_vote(round_number, index)
            answer = self.request_answer(index, f"/v1/rounds/{round_number}/vote", vote)
            assert answer["status"] == 200, (round_number, index, answer)
            return answer

        with ThreadPoolExecutor(len(indices)) as executor:
            return list(executor.map(submit_vote, indices))

    def run_visit(self, round_number, index):
        """Run `tallynet visit` with a vote for that round, and return the outcome."""
        with tempfile.TemporaryDirectory() as name:
            np.save(path := f"{name}/vote.npy", compute_vote(round_number, index))
            directory = self.get_peer_directory(index)
            output = run_command("visit", directory, "--vote", round_number, path)
        return next(outcome for outcome in Outcome if f": {outcome.value}\n" in output)

    def finish_round_by_visits(self, round_number, phones):
        def is_final():
            for index in phones:
                self.run_visit(round_number, index)
            return self.create_client(0).get_status().last_final_round >= round_number

        wait_until(is_final)

    def register_phones(self, indices):
        """Start them together, so that one decision records their signing keys."""
        self.start_peers(indices)
        for index in indices:
            run_command("cluster", "stop", self.get_peer_directory(index))

    def visit_peer(self, round_number, index):
        """Start a phone, submit its vote, stop it, and return the acknowledgement."""
        self.start_peers([index])
        (acknowledgement,) = self.submit_votes(round_number, [index])
        run_command("cluster", "stop", self.get_peer_directory(index))
        return acknowledgement

    def confirm_round(self, round_number, indices):
        """Start the intermittent peers `indices` in turn, once the round is decided."""
        client = self.create_client(0)
        wait_until(lambda: client.get_status().cause == "waiting_for_confirmations")
        for index in indices:
            with EmbeddedPeer(self.get_peer_directory(index)) as peer:
                peer.wait_until_ready(HANG_TIMEOUT_SECONDS)
        assert client.get_record(round_number, HANG_TIMEOUT_SECONDS).state == "final"


@contextlib.contextmanager
def run_network(directory, indices, has_phones=False):
    """With `has_phones`, a network without gateways gets them by the steps of the changelog."""
    network, is_upgrade = (
        Network(directory),
        has_phones and not (directory / "server_list.bin").exists(),
    )
    with lock_ports(directory.name):
        try:
            if is_upgrade:
                run_command("gateway", "init", directory)
            network.start_peers(indices)
            if is_upgrade:
                run_command("gateway", "publish", directory, network.get_peer_directory(indices[0]))
            yield network
        finally:
            network.stop_peers()


def check_responses(network, answers):
    """A later release may add fields. Tallies, which are costly, are read from one peer each."""
    indices = answers["peers"]
    for number, (path, expected) in enumerate(answers["responses"].items()):
        for index in [indices[number % len(indices)]] if path.endswith("/tally") else indices:
            actual = network.request_answer(index, path)
            assert {name: actual.get(name) for name in expected} == expected, (index, path)


def check_repeated_votes(network, answers, first_round):
    for expected in answers["acknowledgements"]:
        round_number, index = expected["round"], expected["peer"]
        if index in answers["peers"] and round_number >= first_round:
            path, vote = f"/v1/rounds/{round_number}/vote", compute_vote(round_number, index)
            assert network.request_answer(index, path, vote).get("digest") == expected["digest"]
