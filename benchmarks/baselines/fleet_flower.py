"""Baseline for `voter_fleet`: a Flower SuperLink whose registered nodes sleep between visits.

A message for an offline node fails, so the ServerApp polls for nodes that have come online, and
sends each the labels. A visit activates its node, pulls that message, replies with a vote and
falls silent. It uses the SuperNode's own connection, and skips the FAB and the ClientApp's process.
The SuperLink has no TLS and keeps its state in memory. The phones visit as fast as it serves them.
"""

import argparse
import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path

os.environ.update(FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1", FLWR_LOG_LEVEL="ERROR")

import numpy as np
import psutil
from cryptography.hazmat.primitives.asymmetric import ec
from flwr.app import ConfigRecord, Context, Message, RecordDict
from flwr.proto.fleet_pb2 import RegisterNodeFleetRequest
from flwr.serverapp import Grid, ServerApp
from flwr.supercore.inflatable.inflatable_object import get_all_nested_objects, get_object_tree
from flwr.supercore.inflatable.inflatable_utils import pull_and_inflate_object_from_tree
from flwr.supercore.primitives.asymmetric import public_key_to_bytes
from flwr.supernode.fleet_http_client import FleetHttpClient
from flwr.supernode.fleet_http_connection import http_request_response
from flwr.supernode.node_auth_http_interceptor import NodeAuthHttpInterceptor

from benchmarks.baselines.coding import compute_labels, decode_vector, encode_vector
from benchmarks.harness.workload import ALL_PROBES, CLASS_COUNT
from benchmarks.votes.corpus import Corpus
from benchmarks.votes.next_word import build_keyboard_votes

MODEL_COUNT, POLL_SECONDS, WAIT_TIMEOUT_SECONDS, VISIT_TIMEOUT_SECONDS = 64, 0.5, 120, 120
PROJECT = """
[project]
name = "fleet"
version = "1.0.0"
[tool.flwr.app]
publisher = "benchmarks"
[tool.flwr.app.components]
serverapp = "fleet:app"
clientapp = "fleet:app"
"""

app = ServerApp()
# The ServerApp gets an error in place of the reply of a node that has deactivated itself.
FleetHttpClient.DeactivateNode = lambda *_: None


@cache
def build_votes() -> tuple[np.ndarray, np.ndarray]:
    """Return the votes, and the labels against which they are encoded."""
    votes = build_keyboard_votes(Corpus(MODEL_COUNT, 1))(6, range(MODEL_COUNT), ALL_PROBES)
    votes = np.where(votes < 0, CLASS_COUNT, votes).astype(np.uint16)
    return votes, compute_labels(votes)


def build_content(payload: bytes) -> RecordDict:
    return RecordDict({"vector": ConfigRecord({"payload": payload})})


@app.main()
def collect_votes(grid: Grid, _: Context) -> None:
    """Keep the votes, and leave the count out. A file gets a byte for each reply or error."""
    labels = build_votes()[1]
    payload, asked, pending, votes = encode_vector(labels, np.zeros_like(labels)), set(), set(), []
    with Path(os.environ["FLWR_HOME"], "votes").open("wb", buffering=0) as progress:
        while True:
            nodes = set(grid.get_node_ids()) - asked
            asked |= nodes
            if nodes:
                messages = [Message(build_content(payload), node, "train") for node in nodes]
                pending.update(grid.push_messages(messages))
            for reply in grid.pull_messages(pending) if pending else ():
                pending.discard(reply.metadata.reply_to_message_id)
                if not reply.has_error():
                    votes.append(decode_vector(reply.content["vector"]["payload"], labels))
                progress.write(b"!" if reply.has_error() else b".")
            time.sleep(POLL_SECONDS)


def derive_keys(phone: int):
    key = ec.derive_private_key(phone + 1, ec.SECP384R1())
    return key, key.public_key()


def register_phone(address: str, phone: int) -> None:
    keys = derive_keys(phone)
    interceptors = [NodeAuthHttpInterceptor(*keys)]
    with FleetHttpClient.from_server_address(address, True, None, interceptors=interceptors) as api:
        api.RegisterNode(RegisterNodeFleetRequest(public_key=public_key_to_bytes(keys[1])))


def run_visit(address: str, deadline: float, phone: int) -> float | None:
    """Return its seconds: infinite if it has failed, and None if `deadline` had passed."""
    if (start_time := time.time()) > deadline:
        return None
    votes, labels = build_votes()
    with http_request_response(address, True, authentication_keys=derive_keys(phone)) as calls:
        _, receive, send, _, _, pull_object, push_object, confirm = calls
        while (received := receive()) is None:
            if time.time() > start_time + VISIT_TIMEOUT_SECONDS:
                return np.inf
            time.sleep(POLL_SECONDS)
        message, run_id = received[0], received[0].metadata.run_id
        pull_and_inflate_object_from_tree(
            received[1], partial(pull_object, run_id), partial(confirm, run_id)
        )
        payload = encode_vector(votes[phone % MODEL_COUNT], labels)
        reply = Message(build_content(payload), reply_to=message)
        reply.metadata.__dict__["_message_id"] = reply.object_id
        object_ids, session_id = send(reply, get_object_tree(reply), 0.0)
        for object_id, item in get_all_nested_objects(reply).items():
            if object_id in object_ids:
                push_object(run_id, session_id, object_id, item.deflate())
        return time.time() - start_time
    return np.inf  # the connection has logged and suppressed an exception


def run_threads(function, thread_count: int, phones: range) -> list:
    with ThreadPoolExecutor(thread_count) as pool:
        return list(pool.map(function, phones))


def wait_until(predicate) -> None:
    deadline = time.time() + WAIT_TIMEOUT_SECONDS
    while not predicate():
        if time.time() > deadline:
            raise TimeoutError(f"Flower has not proceeded within {WAIT_TIMEOUT_SECONDS} s")
        time.sleep(0.2)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def measure_fleet(arguments: argparse.Namespace, home: Path, server: psutil.Process) -> dict:
    def run_phones(function) -> list:
        count = arguments.processes
        shares = [range(index, arguments.phones, count) for index in range(count)]
        with ProcessPoolExecutor(count) as pool:
            run_share = partial(run_threads, function, arguments.awake // count)
            return [value for values in pool.map(run_share, shares) for value in values]

    def measure_cpu_seconds() -> float:
        return sum(sum(p.cpu_times()[:2]) for p in (server, *server.children(recursive=True)))

    address, start_time = f"127.0.0.1:{arguments.port}", time.time()
    wait_until(partial(is_listening, arguments.port))
    run_phones(partial(register_phone, address))
    registration_seconds = time.time() - start_time
    (project := home / "fleet").mkdir()
    (project / "pyproject.toml").write_text(PROJECT)
    (project / "fleet.py").write_text(f"import {__spec__.name} as baseline\napp = baseline.app\n")
    (home / "config.toml").write_text(f'[superlink.own]\naddress = "{address}"\ninsecure = true\n')
    subprocess.run(["flwr", "run", project, "own"], check=True, stdout=sys.stderr)
    wait_until((home / "votes").exists)
    start_time, start_cpu_seconds = time.time(), measure_cpu_seconds()
    durations = run_phones(partial(run_visit, address, start_time + arguments.seconds))
    durations = [value for value in durations if value is not None]
    wait_until(lambda: (home / "votes").stat().st_size >= len(durations))
    seconds, vote_count = time.time() - start_time, (home / "votes").read_bytes().count(b".")
    return {
        "phones": arguments.phones,
        "registration_s": round(registration_seconds),
        "visit_count": len(durations),
        "vote_count": vote_count,
        "votes_per_second": round(vote_count / seconds, 1),
        "visit_p99_s": round(np.quantile(durations, 0.99, method="higher"), 2),
        "votes_per_core_second": round(vote_count / (measure_cpu_seconds() - start_cpu_seconds), 1),
        "server_memory_bytes": server.memory_info().rss,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phones", type=int, default=4_000, help="that are registered")
    parser.add_argument("--awake", type=int, default=64, help="visits at once")
    parser.add_argument("--seconds", type=float, default=60, help="in which visits start")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--port", type=int, default=9091)
    arguments = parser.parse_args()
    build_votes()
    with tempfile.TemporaryDirectory() as home:
        path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        os.environ.update(FLWR_HOME=home, PYTHONPATH=str(Path.cwd()), PATH=path)
        command = ["flower-superlink", "--insecure", "--disable-runtime-dependency-installation"]
        server = psutil.Popen([*command, "--port", str(arguments.port)], stdout=sys.stderr)
        try:
            print(json.dumps(measure_fleet(arguments, Path(home), server)))
        finally:
            for process in (*server.children(recursive=True), server):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()


if __name__ == "__main__":
    main()
