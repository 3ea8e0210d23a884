"""Real peer processes on loopback. Every HTTP response is checked against the OpenAPI document."""

import contextlib
import http.client
import json
import re
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import jsonschema
import numpy as np

from tallynet.runtime.api.openapi import build_openapi_document
from tallynet.runtime.directory import PeerConfig, create_peer_directory
from tests.cluster.support import wait_until
from tests.runtime.support import HANG_TIMEOUT_SECONDS, Network, reserve_test_ports

PROBE_COUNT = 200
CLASS_COUNT = 11
OPENAPI_DOCUMENT = build_openapi_document()
WAIT = "?timeout=60"
_RUN_PEER = "from tallynet.cli.main import main; main()"


class Reply(NamedTuple):
    status: int
    body: bytes

    def parse_json(self):
        return json.loads(self.body)

    def get_error(self) -> tuple[int, str]:
        return self.status, self.parse_json()["error"]["code"]


def generate_vote(seed: int) -> bytes:
    return np.random.default_rng(seed).integers(-1, CLASS_COUNT, PROBE_COUNT, "<i4").tobytes()


def format_request(method: str, target: str, body_length: int = 0) -> bytes:
    """Return the request line and the headers, for a test that writes to the socket itself."""
    return (
        f"{method} {target} HTTP/1.1\r\nHost: localhost\r\n"
        f"Authorization: Bearer secret-token\r\nContent-Length: {body_length}\r\n\r\n"
    ).encode()


def check_against_openapi(method: str, target: str, media_type: str, reply: Reply) -> None:
    for template, operations in OPENAPI_DOCUMENT["paths"].items():
        pattern = re.sub(r"{\w+}", "[^/]+", template)
        if re.fullmatch(pattern, target.partition("?")[0]) and method.lower() in operations:
            response = operations[method.lower()]["responses"][str(reply.status)]
            schema = response["content"][media_type]["schema"]
            if media_type == "application/json":
                schema = {**schema, "components": OPENAPI_DOCUMENT["components"]}
                jsonschema.Draft202012Validator(schema).validate(reply.parse_json())
            if reply.status >= 400:
                assert reply.get_error()[1] in response["description"]


class PeerProcess:
    def __init__(self, path: Path, config: PeerConfig) -> None:
        self.path = path
        self.config = config
        self.log_lines: list[str] = []
        self.process: subprocess.Popen | None = None

    def start(self, setup_code: str = "") -> None:
        command = [sys.executable, "-c", f"{setup_code}\n{_RUN_PEER}", "peer", "run", self.path]
        self.process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        self._log_reader = threading.Thread(target=self._read_log, args=[self.process.stderr])
        self._log_reader.start()

    def wait_for_exit(self) -> int:
        exit_code = self.process.wait(HANG_TIMEOUT_SECONDS)
        self._log_reader.join()
        return exit_code

    def kill(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.wait_for_exit()

    def open_socket(self) -> socket.socket:
        return socket.create_connection(("127.0.0.1", self.config.api_port), HANG_TIMEOUT_SECONDS)

    def send_request(self, method: str, target: str, body=None, **headers: str) -> Reply:
        headers = {"Authorization": f"Bearer {self.config.api_token}", **headers}
        connection = http.client.HTTPConnection(
            "127.0.0.1", self.config.api_port, HANG_TIMEOUT_SECONDS
        )
        with contextlib.closing(connection):
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            reply = Reply(response.status, response.read())
        check_against_openapi(method, target, response.headers.get_content_type(), reply)
        return reply

    def get_resource(self, target: str) -> Reply:
        return self.send_request("GET", target)

    def put_vote(self, round_number: int, vote: bytes, query: str = WAIT) -> Reply:
        return self.send_request("PUT", f"/v1/rounds/{round_number}/vote{query}", vote)

    def get_status(self) -> dict:
        return self.get_resource("/v1/status").parse_json()

    def wait_for_state(self, expected_state: str = "ready") -> None:
        def has_state() -> bool:
            assert self.process.poll() is None, "".join(self.log_lines)
            with contextlib.suppress(ConnectionError):
                return self.get_status()["state"] == expected_state
            return False

        wait_until(has_state)

    def has_logged(self, text: str) -> bool:
        return any(text in line for line in self.log_lines)

    def _read_log(self, stream) -> None:
        with stream:
            for line in stream:
                self.log_lines.append(line)
                print(line, end="")


@contextlib.contextmanager
def create_peers(path: Path, network: Network) -> Iterator[list[PeerProcess]]:
    """Write the peer directories. Every process that the caller starts is killed at the end."""
    peers, members = [], network.genesis.members
    api_ports = list(reserve_test_ports(len(members)))
    for member, private_key in zip(members, network.private_keys, strict=True):
        config = PeerConfig(member=member, api_port=api_ports.pop(), api_token="secret-token")
        peers.append(PeerProcess(path / str(member.index), config))
        create_peer_directory(peers[-1].path, config, private_key, network.genesis)
    with contextlib.ExitStack() as stack:
        for peer in peers:
            stack.callback(peer.kill)
        yield peers


def start_peers(peers: list[PeerProcess]) -> None:
    for peer in peers:
        peer.start()
    for peer in peers:
        peer.wait_for_state()


def run_round(peers: list[PeerProcess], round_number: int) -> bytes:
    """Let peer i vote `generate_vote(i)`, and return the labels, which all peers agree on."""
    for peer in peers:
        assert peer.put_vote(round_number, generate_vote(peer.config.member.index)).status == 200
    return read_agreed_labels(peers, round_number)


def run_round_with_stragglers(
    peers: list[PeerProcess], round_number: int, straggler_timeout_seconds: float
) -> bytes:
    """Like `run_round`, but a vote may be late if the round has waited for the whole timeout."""
    replies, times = {}, [time.monotonic()]  # request i lasts from times[i] to times[i + 1]
    for peer in peers:
        index = peer.config.member.index
        replies[index] = peer.put_vote(round_number, generate_vote(index))
        times.append(time.monotonic())
    labels = read_agreed_labels(peers, round_number)
    record = peers[0].get_resource(f"/v1/rounds/{round_number}").parse_json()
    for (index, reply), reply_time in zip(replies.items(), times[1:], strict=True):
        if index in record["participants"]:
            assert reply.status == 200
        else:
            assert reply.parse_json()["error"]["code"] == "round_closed"
            assert record["proposed_time"] - record["quorum_time"] >= straggler_timeout_seconds
            quorum = -(-record["registered_count"] * 60 // 100)
            assert reply_time - times[quorum - 1] >= straggler_timeout_seconds
    return labels


def read_agreed_labels(peers: list[PeerProcess], round_number: int) -> bytes:
    (reply,) = {peer.get_resource(f"/v1/rounds/{round_number}/labels{WAIT}") for peer in peers}
    assert reply.status == 200
    return reply.body
