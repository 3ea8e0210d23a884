"""Run many rounds over emulated links while one peer is away, then time that peer's catch-up.

Run it as root, with the Python of the environment under test. It prints one JSON line for each
sample of memory, file descriptors and disk, and one for the catch-up. KB is 1,000 bytes.
"""

import argparse
import contextlib
import json
import sqlite3
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from tallynet.client import Client, ClientError
from tallynet.protocol.interface import Table
from tallynet.runtime.database import DATABASE_NAME
from tallynet.tally.vector import Vector

TIMEOUT_SECONDS = 900.0
SETTLE_SECONDS = 2.0  # lets the peers collect garbage and commit the last decision


def print_record(**fields: object) -> None:
    print(json.dumps(fields, separators=(",", ":")), flush=True)


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(ClientError):
            if condition():
                return
        time.sleep(0.02)
    raise TimeoutError(f"the condition is false after {TIMEOUT_SECONDS:g} s")


def create_client(peer: Any) -> Client:
    return Client(peer.api_url, peer.api_token)


def is_ready(peer: Any) -> bool:
    return create_client(peer).get_status().state == "ready"


def run_round(peers: list[Any], round_number: int, votes: Vector) -> Vector:
    def submit_vote(peer: Any) -> Vector:
        client = create_client(peer)
        client.submit_vote(round_number, votes[peer.index], TIMEOUT_SECONDS)
        return client.get_labels(round_number, TIMEOUT_SECONDS)

    with ThreadPoolExecutor(len(peers)) as executor:
        labels, *others = executor.map(submit_vote, peers)
    if not all(np.array_equal(labels, other) for other in others):
        raise SystemExit(f"the peers serve different labels in round {round_number}")
    return labels


def measure_peer(peer: Any) -> dict[str, float]:
    process, state_path = psutil.Process(peer.pid), peer.directory / "state"
    query = "SELECT kind, sum(length(value)) FROM entries GROUP BY kind"
    uri = f"{(state_path / DATABASE_NAME).as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
        table_bytes = dict(connection.execute(query))
    memory = process.memory_full_info()
    return {
        "pss_mb": memory.pss / 1e6,
        # Unlike PSS, it does not depend on how many other processes map the same libraries.
        "anonymous_kb": (memory.rss - memory.shared) / 1e3,
        "file_descriptors": process.num_fds(),
        "database_kb": (state_path / DATABASE_NAME).stat().st_size / 1e3,
        "wal_kb": (state_path / f"{DATABASE_NAME}-wal").stat().st_size / 1e3,
        **{f"{table.name.lower()}_kb": table_bytes.get(table, 0) / 1e3 for table in Table},
    }


def print_sample(peers: list[Any], round_number: int) -> None:
    time.sleep(SETTLE_SECONDS)
    samples = list(map(measure_peer, peers))
    columns = {name: [sample[name] for sample in samples] for name in samples[0]}
    print_record(
        round=round_number,
        mean={name: round(statistics.mean(values), 1) for name, values in columns.items()},
        max={name: round(max(values), 1) for name, values in columns.items()},
    )


def measure_catch_up(cluster: Any, network: Any, peer: Any, last_round: int) -> None:
    """The peer has round 1. Times count from the start of its process."""
    client, start_time = create_client(peer), time.monotonic()
    start_bytes = network.read_counters()["received_bytes"][peer.index]

    def print_step(step: str) -> None:
        byte_count = network.read_counters()["received_bytes"][peer.index] - start_bytes
        seconds = round(time.monotonic() - start_time, 1)
        print_record(catch_up=step, seconds=seconds, received_kb=round(byte_count / 1e3))

    cluster.start_peer(peer)
    wait_until(partial(is_ready, peer))
    print_step("ready")
    client.get_labels(last_round, TIMEOUT_SECONDS)
    print_step("newest_labels")
    for round_number in range(2, last_round):
        client.get_labels(round_number, TIMEOUT_SECONDS)
    print_step("all_labels")


def run_rounds(cluster: Any, network: Any, workload: Any, arguments: argparse.Namespace) -> None:
    for peer in cluster.peers:
        cluster.start_peer(peer)
    for peer in cluster.peers:
        wait_until(partial(is_ready, peer))
    labels = run_round(cluster.peers, 1, workload.generate_votes(1, None))
    print_sample(cluster.peers, 1)
    absent_peer = min(cluster.peers, key=lambda peer: workload.links[peer.index].downlink_kbps)
    peers = [peer for peer in cluster.peers if peer is not absent_peer]
    cluster.kill_peer(absent_peer)
    wait_until(lambda: cluster.reap_peer(absent_peer) is not None)
    last_round = 1 + arguments.rounds
    for round_number in range(2, last_round + 1):
        labels = run_round(peers, round_number, workload.generate_votes(round_number, labels))
        if round_number % arguments.sample_interval == 0:
            print_sample(peers, round_number)
    measure_catch_up(cluster, network, absent_peer, last_round)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--harness", type=Path, required=True, help="the directory of run.py")
    parser.add_argument("--peers", type=int, default=20, help="not counting the absent peer")
    parser.add_argument("--rounds", type=int, default=500, help="that the absent peer misses")
    parser.add_argument("--sample-interval", type=int, default=50, help="in rounds")
    parser.add_argument("--seed", type=int, default=7)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    sys.path[:0] = [str(arguments.harness), str(arguments.harness / "workloads")]
    from cluster import Cluster
    from network import EmulatedNetwork, enter_network_namespace
    from trained import build_workload

    enter_network_namespace()

    workload = build_workload(arguments.peers + 1, arguments.seed)
    executable = str(Path(sys.executable).with_name("tallynet"))
    with (
        tempfile.TemporaryDirectory(prefix="endurance-") as directory,
        EmulatedNetwork(workload.links) as network,
        Cluster(executable, Path(directory), workload, network.get_host) as cluster,
    ):
        run_rounds(cluster, network, workload, arguments)


if __name__ == "__main__":
    main()
