"""Run many rounds over emulated links while one peer is away, then time that peer's catch-up.

It needs root, and prints one JSON line for each sample of memory, file descriptors and disk, and
one for each step of the catch-up. KB is 1,000 bytes.
"""

import argparse
import asyncio
import contextlib
import json
import sqlite3
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import psutil

from benchmarks.harness.cluster import Addresses, PeerEntry, create_cluster, load_peers
from benchmarks.harness.emulator import EmulatedNetwork, enter_network_namespace
from benchmarks.harness.processes import Processes
from benchmarks.harness.recorder import Recorder
from benchmarks.harness.run import DEFAULT_EXECUTABLE
from benchmarks.harness.workload import ALL_PROBES, Workload
from benchmarks.workloads.calm import build_trained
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


def create_client(peer: PeerEntry) -> Client:
    return Client(peer.api_url, peer.api_token)


def is_ready(peer: PeerEntry) -> bool:
    return create_client(peer).get_status().state == "ready"


def run_round(peers: list[PeerEntry], round_number: int, workload: Workload) -> None:
    votes = workload.generate_votes(round_number, range(workload.peer_count), ALL_PROBES)

    def submit_vote(peer: PeerEntry) -> Vector:
        client = create_client(peer)
        client.submit_vote(round_number, votes[peer.index], TIMEOUT_SECONDS)
        return client.get_labels(round_number, TIMEOUT_SECONDS)

    with ThreadPoolExecutor(len(peers)) as executor:
        labels, *others = executor.map(submit_vote, peers)
    if not all(np.array_equal(labels, other) for other in others):
        raise SystemExit(f"the peers serve different labels in round {round_number}")


def measure_peer(processes: Processes, peer: PeerEntry) -> dict[str, float]:
    process, state_path = psutil.Process(processes.peers[peer.index].pid), peer.directory / "state"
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


def print_sample(processes: Processes, peers: list[PeerEntry], round_number: int) -> None:
    time.sleep(SETTLE_SECONDS)
    samples = [measure_peer(processes, peer) for peer in peers]
    columns = {name: [sample[name] for sample in samples] for name in samples[0]}
    print_record(
        round=round_number,
        mean={name: round(statistics.mean(values), 1) for name, values in columns.items()},
        max={name: round(max(values), 1) for name, values in columns.items()},
    )


def measure_catch_up(
    processes: Processes, network: EmulatedNetwork, peer: PeerEntry, last_round: int
) -> None:
    """The peer has round 1. Times count from the start of its process."""
    client, start_time = create_client(peer), time.monotonic()
    start_bytes = network.read_counters()["received_bytes"][peer.index]

    def print_step(step: str) -> None:
        byte_count = network.read_counters()["received_bytes"][peer.index] - start_bytes
        seconds = round(time.monotonic() - start_time, 1)
        print_record(catch_up=step, seconds=seconds, received_kb=round(byte_count / 1e3))

    processes.start_process(processes.peers[peer.index])
    wait_until(partial(is_ready, peer))
    print_step("ready")
    client.get_labels(last_round, TIMEOUT_SECONDS)
    print_step("newest_labels")
    for round_number in range(2, last_round):
        client.get_labels(round_number, TIMEOUT_SECONDS)
    print_step("all_labels")


def run_rounds(
    processes: Processes, network: EmulatedNetwork, workload: Workload, options: argparse.Namespace
) -> None:
    peers = list(processes.entries.values())
    asyncio.run(processes.start_peers(processes.peers))
    for peer in peers:
        wait_until(partial(is_ready, peer))
    run_round(peers, 1, workload)
    print_sample(processes, peers, 1)
    absent_peer = min(peers, key=lambda peer: workload.links[peer.index].downlink_kbps)
    peers.remove(absent_peer)
    processes.kill_peers([absent_peer.index])
    asyncio.run(processes.wait_for_exit(processes.peers[absent_peer.index]))
    last_round = 1 + options.rounds
    for round_number in range(2, last_round + 1):
        run_round(peers, round_number, workload)
        if round_number % options.sample_interval == 0:
            print_sample(processes, peers, round_number)
    measure_catch_up(processes, network, absent_peer, last_round)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=20, help="not counting the absent peer")
    parser.add_argument("--rounds", type=int, default=500, help="that the absent peer misses")
    parser.add_argument("--sample-interval", type=int, default=50, help="in rounds")
    parser.add_argument("--seed", type=int, default=7)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    enter_network_namespace()
    workload = build_trained(arguments.peers + 1, arguments.seed)
    with tempfile.TemporaryDirectory() as name, EmulatedNetwork(workload.links) as network:
        directory = Path(name)
        create_cluster(DEFAULT_EXECUTABLE, directory / "cluster", workload, Addresses())
        entries = load_peers(directory / "cluster", range(workload.peer_count))
        recorder = Recorder(directory, "endurance")
        processes = Processes(DEFAULT_EXECUTABLE, directory, entries, (), recorder)
        try:
            run_rounds(processes, network, workload, arguments)
        finally:
            processes.kill_all()


if __name__ == "__main__":
    main()
